"""stores_put_back.py NODES KIND [old]: under load, two nodes set their stores aside for a damaged file of that KIND (sst, ring or MANIFEST), while the third lags.
Meanwhile a table is made and written, another is made again, and a key is revoked. With "old" all that is under 0.3, which is then upgraded. Then the runbook puts the stores back."""
from estate import *
from load import Load
import glob
def run():
    kind, old = sys.argv[2], "old" in sys.argv; c = Site(int(sys.argv[1]), 1, 2, bin=OLD if old else BIN, cflags=["--ceiling", "4000"], nflags=["--cache", "16"]); m = Model(c, 3); good = {}
    c.create("remade"); c.fill("remade", [dict(pk=S(i)) for i in range(50)]); key = c.call("Heatsink.CreateAccessKey", Tables=["*"], Rights=["read"]); key |= key["AccessKey"]; time.sleep(6)
    c.kill("n2"); time.sleep(1.5); pmap(c.kill, ["n0", "n1"]); c.start("n2")
    for n in ("n0", "n1"):
        good[n] = {f: open(f, "rb").read() for f in glob.glob(f"{c.dir}/{n}/data/*{kind}*")}; assert good[n]
        for f, data in good[n].items(): open(f, "wb").write(bytes(b ^ 255 for b in data[:9000]) + data[9000:])
        c.start(n); until(lambda: glob.glob(f"{c.dir}/{n}/damaged-*") or c.p[n].poll() is not None and c.start(n), 40, "set aside")
    time.sleep(4); load = Load(c); load.start(); c.call("Heatsink.RevokeAccessKey", AccessKeyId=key["AccessKeyId"]); c.drop("remade"); c.create("remade"); c.fill("remade", fresh := [dict(pk=S("new"))])
    if old: c.bin = BIN; [(c.stop(n), c.start(n, BIN), time.sleep(2)) for n in list(c.argv)]; c.insist("upgrade", "--finish")
    for n in ("n1", "n0"):
        time.sleep(8); s = until(lambda: (s := c.call("Heatsink.DescribeCluster"))["UnhealthyPartitions"] == s["LeaderlessPartitions"] and s); log(s["LeaderlessPartitions"], "leaderless")
        if not s["LeaderlessPartitions"]: break
        c.stop(n); data = f"{c.dir}/{n}/data"; os.rename(data, data + ".new"); os.rename(glob.glob(f"{c.dir}/{n}/damaged-*")[0], data)
        for f, text in good[n].items(): open(f, "wb").write(text)
        c.start(n); log(n, "is put back")
    try: c.check(50)
    except TimeoutError: log(c.cli("status")[1], dead(c)); return True
    bad = load.finish() + m.finish() + differs(c, "remade", fresh) + ["revoked key"] * outcome(c, "ListTables", _key=(key["AccessKeyId"], key["SecretAccessKey"])).startswith("200"); log(bad[:5]); return bad
main(run)
