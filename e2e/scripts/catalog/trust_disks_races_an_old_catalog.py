"""A control process starts on an old copy of its folder, again and again, while trust-disks is run for it. The copy must never serve (D711)."""
from rig.machines import *


def run():
    c = Site(controls=3); c.create("one")
    c.kill("c1"); c.kill("c0"); sh(f"cp -a {c.dir}/c0 {c.dir}/copy"); c.start("c0")
    c.create("two"); time.sleep(2)
    c.kill("c2"); c.kill("c0"); sh(f"rm -r {c.dir}/c0; cp -a {c.dir}/copy {c.dir}/c0"); c.start("c1")
    for round in range(40):
        commands = []
        for i in range(8):
            if i == round % 3: c.start("c0")
            commands.append(c.spawn("trust-disks", "--yes", "--secrets", "secrets", c.addr["c0"])); time.sleep(random.uniform(0, .012))
        time.sleep(2.5)
        for command in commands: command.kill(); command.communicate()
        if c.get("c0", "/readyz")[0] == 200: log("the old copy serves in round", round); return True
        c.kill("c0")
    c.start("c0"); c.start("c2")
    return c.call("ListTables", _t=90)["TableNames"] != ["one", "two"]


main(run)
