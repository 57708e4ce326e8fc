"""Control's folder is copied while a scheduled set is being made. A second cluster is started from the copy, at new addresses and with the same store.
The first cluster completes its set. Ten minutes later that must still restore whole. --control takes the copy after the set has ended."""
from rig import *
def run():
    a = Cluster(nflags=["--backup-rate", "1"], cflags=["--ceiling", "20000"]); a.create("players", budget=20000)
    a.fill("players", [dict(pk=S(i), v=S(os.urandom(50000).hex())) for i in range(200)])
    b = Cluster(backups=a.backups, cflags=["--ceiling", "20000"]); pmap(b.kill, list(b.argv))
    for x in a, b: x.argv["c0"] += ["--backup-every", "24h"]
    a.stop("c0"); a.start("c0"); id = until(a.sets, 60, "a set")[0]["SetId"]
    def state(): return a.sets()[0]["Status"]
    until(lambda: state() == "AVAILABLE" if CONTROL else a.call("ListBackups")["BackupSummaries"], 120)
    for n in [*b.argv, "secrets"]: shutil.rmtree(f"{b.dir}/{n}", True)
    a.p["c0"].send_signal(signal.SIGSTOP)
    for n in "secrets", "c0": shutil.copytree(f"{a.dir}/{n}", f"{b.dir}/{n}")
    a.p["c0"].send_signal(signal.SIGCONT)
    pmap(b.start, list(b.argv)); b.ready(); end = time.time() + 630
    for n in "n0", "n1", "n2": until(lambda: b.cli("declare-lost", a.addr[n], "--yes")[0] == 0, 60, "declare-lost")  # the copy would wait for them
    until(lambda: state() == "AVAILABLE", 120); log("the set is complete. The copy has", b.sets())
    while state() == "AVAILABLE" and time.time() < end: time.sleep(1)
    log("the set is", state(), "and the backups are", a.call("ListBackups")["BackupSummaries"])
    d = Cluster(backups=a.backups, cflags=["--ceiling", "20000"]); rc, out = d.cli("restore-all", id); log(rc, out)
    return rc != 0 or len(d.scan("players", ProjectionExpression="pk")) != 200
main(run)
