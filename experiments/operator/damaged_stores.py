"""The runbook for putting two damaged stores back, under recorded load."""
from hs import *
from load import Load
import glob
def run():
    c = Cluster(4, 3, 2, cflags=["--ceiling", "4000"]); load = Load(c); load.start(); time.sleep(6); good = {}
    c.kill("n2"); time.sleep(1); pmap(c.kill, ["n0", "n1"]); c.start("n2")
    for n in ("n0", "n1"):
        good[n] = {os.path.basename(f): open(f, "rb").read() for f in glob.glob(f"{c.dir}/{n}/data/MANIFEST-*")}
        for f, data in good[n].items(): open(f"{c.dir}/{n}/data/{f}", "wb").write(data[:12] + bytes(b ^ 255 for b in data[12:20]) + data[20:])
        c.start(n); until(lambda: glob.glob(f"{c.dir}/{n}/damaged-*") or c.p[n].poll() is not None and c.start(n), 30, "set aside")
    for n in ("n1", "n0"):
        time.sleep(8); s = until(lambda: (s := c.call("Heatsink.DescribeCluster"))["UnhealthyPartitions"] == s["LeaderlessPartitions"] and s); log(s["LeaderlessPartitions"], "leaderless")
        if not s["LeaderlessPartitions"]: break
        c.stop(n); data = f"{c.dir}/{n}/data"; os.rename(data, data + ".new"); os.rename(glob.glob(f"{c.dir}/{n}/damaged-*")[0], data)
        for f, text in good[n].items(): open(f"{data}/{f}", "wb").write(text)
        c.start(n); log(n, "is put back")
    try: c.check()
    except TimeoutError: log(c.cli("status")[1]); return True
    bad = load.finish(); log(bad[:5]); return bad
main(run)
