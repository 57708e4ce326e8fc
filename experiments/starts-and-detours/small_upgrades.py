"""small_upgrades.py NODES: a cluster of the previous release with two nodes, or with three of which one is dead, is upgraded.
Control is restarted, rebooted and emptied on the way. A router that starts must always get the first key. --plant stops all nodes first."""
import borrow; borrow.rig_of("runbooks")
from rig import *
def run():
    c = Site(nodes=int(sys.argv[1]), bin=OLD); c.bin = BIN; full = "n2" in c.argv; live = ["n0", "n1"]
    if full: c.create("game"); c.call("PutItem", TableName="game", Item=dict(pk=S(1))); c.kill("n2")
    def reboot(wipe): c.kill("c0"); wipe and c.wipe("c0"); c.reboot("c0")
    def finish():
        if full: c.start("n2", BIN)
        c.insist("upgrade", "--finish", t=40); time.sleep(3)
        if full: c.kill("n2")
    steps = [("control upgraded", lambda: roll(c, BIN, ["c0"])), ("rebooted", lambda: reboot(False)), ("emptied beside old nodes", lambda: reboot(True)),
             ("nodes upgraded", lambda: roll(c, BIN, live)), ("emptied", lambda: reboot(True)), ("finished", finish), ("rebooted", lambda: reboot(False)), ("emptied", lambda: reboot(True))]
    if "--plant" in sys.argv: steps = [("no nodes", lambda: (pmap(c.kill, live), c.kill("c0"), c.wipe("c0"), c.reboot("c0", BIN)))]
    for what, step in steps:
        c.kill("r0"); what != "finished" or c.start("r0", BIN); step(); c.p["r0"].poll() is None or c.start("r0", BIN)
        try: until(lambda: c.get("r0", "/readyz")[0] == 200, 20)
        except TimeoutError: log(what, "and no router is ready:", c.logs("r0")[-400:]); return True
        log(what, read := outcome(c, "GetItem", _t=15, TableName="game", Key=dict(pk=S(1)), ConsistentRead=True)[:110])
        if full and '"Item"' not in read: return True
main(run)
