"""reboots.py SEED: control is rebooted, put back and emptied beside two running routers, one of which sleeps through several of those, while nodes are added or down.
One false start is among them. No answer may be wrong, and changes must go on afterwards. --plant revokes the key."""
import borrow; borrow.rig_of("escrow")
from common import *
import collections
def go():
    dice = random.Random(sys.argv[1]); c = Cluster(nodes=4, routers=2, controls=dice.choice([1, 3])); c.create("game"); app = make_key(c); healthy(c)
    awake, sleeper = c.routers; seen, judged = collections.Counter(), [awake, sleeper]
    def load(r):
        while True: seen[app("PutItem", {"TableName": "game", "Item": key("ann")}, r)[0]] += 1; seen[app("DescribeTable", {"TableName": "game"}, r)[0]] += 1; time.sleep(.05)
    for r in judged: bg(load, r)
    def reboot(): go_back(c, "same", lambda: forget_marks(c, c.controls))
    def node_down(): n = dice.choice(c.nodes); kill([n]); reboot(); time.sleep(5); start([n])
    def node_added(): n = c.add_node(); kill(c.controls); start([n]); reboot()
    def false_start():
        veterans = c.nodes[:]; kill(c.controls); fresh = [c.add_node() for _ in range(3)]; c.cut(c.controls, veterans + c.routers); c.cut(fresh, veterans)
        go_back(c, None); start(fresh); time.sleep(5); c.heal(); c.cut(c.controls, veterans + c.routers); reboot(); c.heal(); c.cut(c.controls, veterans); time.sleep(9); c.heal()
    steps = [reboot, node_down, node_added, false_start, lambda: go_back(c, None), lambda: go_back(c, "old"), reboot]; dice.shuffle(steps); copy_catalog(c)
    if "--plant" in sys.argv:
        for k in c.must(".ListAccessKeys", {})["AccessKeys"]: k["AccessKeyId"] == AK or c.must(".RevokeAccessKey", {"AccessKeyId": k["AccessKeyId"]})
    for i, step in enumerate(steps):
        sleeper.sig(signal.SIGSTOP if i % 3 < 2 else signal.SIGCONT); step(); began = time.time()
        made = c.sure("CreateTable", table(f"table{i}", parts=1), 60, awake)[0]; log(step.__name__, made, "after %.1f s" % (time.time() - began), dict(seen)); time.sleep(2)
        if made != "ok" or set(seen) - RETRY - {"ok"}: return True
    sleeper.sig(signal.SIGCONT); time.sleep(8); log(made := c.sure("CreateTable", table("last"), 30, sleeper)[0], dict(seen), crashed(c))
    return made != "ok" or bool(set(seen) - RETRY - {"ok"} or crashed(c))
main(go)
