"""A node's store is set aside for empty ones, and a store is put back while the only other holder of the latest writes is dead.
trust-disks must accept it if it lacks nothing, and no read may be stale. The store is "whole", an "older" copy, or "replaced" by one that was refilled and took writes.
--plant=untrusted leaves trust-disks out."""
from look import *


def run():
    case = sys.argv[1]
    c = Site(3, 1, 1)
    c.create("scores")
    key, folder = dict(pk=S(0)), c.dir + "/n0"
    write = lambda n: c.call("PutItem", TableName="scores", Item=dict(key, v=N(n)))
    write(1), c.check(), c.stop("n0")
    shutil.copytree(folder, folder + ".older")
    c.start("n0"), c.check()
    if case == "replaced":
        c.stop("n0")
        os.rename(folder, folder + ".replaced")
        c.start("n0"), time.sleep(3), c.check()
    c.kill("n2"), write(2), c.kill("n1"), c.kill("n0")
    os.rename(folder, folder + ".whole")
    c.start("n2")
    for _ in range(2):
        c.start("n0"), time.sleep(3), c.kill("n0"), c.wipe("n0")
    os.rename(f"{folder}.{case}", folder)
    c.start("n0"), time.sleep(6)
    status, out = (0, "") if PLANT else c.cli("trust-disks", "--secrets", "secrets", "--yes", c.addr["n0"], c.addr["n2"])
    read = outcome(c, "GetItem", _t=8, TableName="scores", Key=key, ConsistentRead=True)
    log(status, out[-500:], read)
    c.start("n1")
    last = outcome(c, "GetItem", _t=60, TableName="scores", Key=key, ConsistentRead=True)
    log("with all back:", last)
    return '"2"' not in last or '"2"' not in read and (case == "whole" or read.startswith("200"))


main(run)
