"""histories_that_part.py [CASE...]: a table's items and its history part ways, by salvage, by a copy of the cluster, or by a store that goes back or is emptied.

Every second that is said to be restorable must have the items that the table had then, and new seconds must follow."""
from rig.pasts import *


def run(case):
    c = Site(cflags=QUICK); recovery, states, store = Recovery(c), [], c.dir + "/backups"
    c.create("gold", tags={"heatsink:partitions": "2"}); recovery.turn("gold")

    def write(name):
        """Nothing changes between the two seconds that it notes."""
        c.fill("gold", [dict(pk=S(f"{name}{i}")) for i in range(10)]); c.call("PutItem", TableName="gold", Item=dict(pk=S("last"), v=S(name)))
        second = recovery.reach("gold"); states.append((second, canon(c.scan("gold")))); log(case, name, second, recovery.windows("gold"))
    def halt(): pmap(c.stop, list(c.argv))
    def resume():
        pmap(c.reboot, list(c.argv)); time.sleep(2)
        for n in c.named("cn"): c.cli("trust-disks", "--secrets", "secrets", c.addr[n], "--yes", t=10)
        c.ready()
    def keep(to): [sh(f"cp -a --sparse=always {c.dir}/{n} {c.dir}/{n}.{to}") for n in c.named("cn")]
    def take(source): [(c.wipe(n), os.rename(f"{c.dir}/{n}.{source}", f"{c.dir}/{n}")) for n in c.named("cn")]
    def check(needed=()):
        wrong = [f"{case}: {second} can't be restored" for second, _ in needed if not any(a <= second <= b for a, b in recovery.windows("gold"))]
        for second, items in states:
            if (got := restored(recovery, second, ["gold"])) and canon(got["gold"]) != items: wrong.append(f"{case}: {second} has {canon(got['gold'])}, and not {items}")
        return wrong

    write("a"); wrong = []
    if case == "salvage":
        c.check(); c.kill("n2"); write("b")
        for n in ("n0", "n1"): c.kill(n); c.wipe(n); c.reboot(n)
        c.start("n2"); log(c.insist("salvage", "--secrets", "secrets", c.addr["n2"], "--accept-loss", "gold"))
    elif case == "copy":
        halt(); keep("copy"); resume(); write("b"); halt(); keep("original"); take("copy"); originals = states.pop(); resume(); write("c")
        wrong += check(states); time.sleep(20)  # for pruning
        halt(); take("original"); resume(); states[-1] = originals
    elif case == "rewound":
        sh(f"cp -a {store} {store}.old || true"); write("b"); write("c"); os.rename(store, store + ".new"); os.rename(store + ".old", store)
    elif case == "emptied":
        for folder in ("history", "data"): os.rename(f"{store}/{folder}", f"{store}.{folder}")
    elif case == "manifests":
        write("b"); c.kill("c0")
        for path in sorted(glob.glob(store + "/history/manifests/*"))[-3:]: open(path, "wb").close()
        c.start("c0"); c.ready()
    write("y"); write("z"); time.sleep(20)
    wrong += check(states if case in ("salvage", "copy") else states[-2:])
    assert not dead(c), dead(c)
    c.__exit__()
    for line in wrong: log("WRONG", line)
    return wrong


main(lambda: sum((run(case) for case in sys.argv[1:] or ["salvage", "copy", "rewound", "emptied", "manifests"]), []))
