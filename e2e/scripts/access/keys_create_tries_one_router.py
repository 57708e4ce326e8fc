"""`keys create` must work while one of its two --endpoints is up. The first is down; --control takes down the second."""
from rig.cluster import *
def run():
    c = Cluster(routers=2); c.kill("r1" if CONTROL else "r0"); assert c.cli("keys", "list")[0] == 0
    results = [c.cli("keys", "create", "--tables", "a*", "--rights", "read") for _ in range(5)]
    log([out for rc, out in results if rc][:1]); return all(rc for rc, _ in results)
main(run)
