"""Runs each role under its systemd unit's SystemCallFilter=, through writes, a backup, a restore and a restart.

Any other call kills the process, whatever the unit's SystemCallErrorNumber= says, so that none goes unnoticed.
--released takes the list that the units of release 0.4 had, since operators who replace only the binary keep those.
"""
import ctypes, resource
from rig.cluster import *

ALLOW, KILL_PROCESS = 0x7FFF0000, 0x80000000


def calls(name):
    if not name.startswith("@"): return {name}
    listed = subprocess.run(["systemd-analyze", "syscall-filter", name], check=True, capture_output=True, text=True).stdout
    return set().union(*map(calls, re.findall(r"(?m)^ +([@\w-]+)$", listed)))


def confinement(role):
    names, = re.findall(r"(?m)^SystemCallFilter=([^~\n]+)$", open(f"../../deploy/systemd/heatsink-{role}.service").read())
    if "--released" in sys.argv: names = "@system-service"
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    rules = ctypes.c_void_p(seccomp.seccomp_init(ctypes.c_uint32(KILL_PROCESS)))
    for call in set().union(*map(calls, ["@default", *names.split()])):
        seccomp.seccomp_rule_add(rules, ctypes.c_uint32(ALLOW), seccomp.seccomp_syscall_resolve_name(call.encode()), 0)

    def load():
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        assert seccomp.seccomp_load(rules) == 0
    return load


CONFINE = {role: confinement(role) for role in ("control", "node", "router")}


class Confined(Cluster):
    def start(self, name):
        self.p[name] = self.launch(name, [self.bin] + self.argv[name], env=self.env, preexec_fn=CONFINE[self.argv[name][0]])


def use(c):
    items = [{"pk": S(i), "pad": S("x" * 2000)} for i in range(50)]
    c.create("players", budget=400)
    c.fill("players", items)
    c.call("RestoreTableFromBackup", BackupArn=c.backup("players"), TargetTableName="copy")
    c.active("copy")
    for name in c.argv: c.stop(name)
    for name in c.argv: c.start(name)
    c.ready()
    assert canon(c.scan("copy")) == canon(items)
    for name in c.argv: assert "\nSeccomp:\t2" in open(f"/proc/{c.p[name].pid}/status").read(), name + " has no filter"
    blind = "may not call quotactl_fd" in c.logs("n0")
    assert blind == ("--released" in sys.argv), "a node should do without quotas only under the old unit"


def test():
    c = Confined.__new__(Confined)  # so that its processes can be looked at if it never starts
    killed = lambda: [p.args[1] for p in c.launched if p.poll() == -signal.SIGSYS]
    try:
        c.__init__(controls=3)
        use(c)
    except Exception:
        if not killed(): raise
    log("killed:", killed())
    return killed()


judge(test)
