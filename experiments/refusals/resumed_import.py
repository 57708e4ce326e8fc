"""An import into a small ceiling is killed five times, and its router twice. It must end with every item."""
from attempts import *


def run():
    a, b = Cluster(cflags=["--ceiling", "20000"]), Cluster(cflags=["--ceiling", "100"])
    a.create("scores", sk=True, budget=1000, tags={"heatsink:reshape": "off", "heatsink:partitions": "1"})
    a.fill("scores", [put(i % 3, i)["Item"] for i in range(2500)])
    start = lambda: b.spawn("import", "--from", a.addr["r0"])
    p = start()
    for turn in range(5):
        time.sleep(random.uniform(1, 3))
        if turn % 2:
            b.kill("r0"), b.start("r0"), b.ready("r0"), time.sleep(1)
        p.kill(), p.wait()
        p = start()
    try:
        log(p.communicate(timeout=120)[0][-400:])
    except subprocess.TimeoutExpired:
        return True
    return p.returncode or stored(a) != stored(b)


main(run)
