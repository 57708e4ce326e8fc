"""Three nodes that share four cores hold 49,000 idle partitions, and are killed and restarted. --control has 20,000."""
from rig.cluster import *

TABLES = 20 if CONTROL else 49
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])


def test():
    c = Cluster(zones=3)
    names = ["t%05d" % i for i in range(TABLES)]
    for name in names:
        c.create(name, budget=0, tags={"heatsink:partitions": "1000"})

    def healthy(): return c.cli("status", "--check")[0] == 0

    def served(seconds):
        def put(i):
            try: c.call("PutItem", _t=seconds, TableName=names[i % TABLES], Item=dict(pk=S(i))); return True
            except (Err, OSError): return False
        return sum(pmap(put, range(200), 50))

    assert poll(healthy, 60, 1) and served(10) == 200, "the cluster wasn't sound before the restart"
    log("restarting the nodes, and sending nothing")
    nodes = ["n0", "n1", "n2"]
    for n in nodes: c.kill(n)
    for n in nodes: c.start(n)
    time.sleep(4)
    if poll(healthy, 75, 5):
        log("healthy")
        return False
    log(c.cli("status")[1])
    log(count := served(5), "of 200 writes were served")
    return count < 200


main(test)
