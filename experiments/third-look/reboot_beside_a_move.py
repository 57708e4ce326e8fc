"""One node is drained, a second dies, and a third is sealed and rebooted at once. The table must serve soon without the dead one, and lose nothing.
--plant=unsealed stops the third with SIGTERM, which leaves no seal."""
from look import *


def run():
    c = Site(5, 1, 1)
    c.create("scores", budget=2000, tags={"heatsink:partitions": "30", "heatsink:reshape": "off"})
    items = [dict(pk=S(i), v=S("x" * 2000)) for i in range(600)]
    c.fill("scores", items)
    c.check()
    drained, killed, rebooted = random.sample(c.named("n"), 3)
    c.spawn("drain", c.addr[drained])
    time.sleep(random.uniform(0, .6))
    c.kill(killed)
    time.sleep(.3)
    c.stop(rebooted, signal.SIGTERM if PLANT else signal.SIGUSR1)
    c.reboot(rebooted)
    time.sleep(12)
    parts = c.parts("scores")
    waiting = [p for p in parts if not p["Leader"]]
    log(len(waiting), "partitions have no leader;", sum(c.addr[drained] in p["Replicas"] for p in parts), "are still on the drained node", waiting[:2], [l[30:250] for l in c.logs(rebooted).splitlines() if "seal" in l])
    c.start(killed)
    return canon(c.scan("scores")) != canon(items) or bool(waiting)


main(run)
