"""new_key.py LEVEL CATALOG [rotate]: a cluster of 0.3 replaces and revokes its first key, is upgraded to LEVEL (3 or 4), and goes back to an old or empty CATALOG.
The runbook must then give an administrator access and every item, and no revoked key may work."""
from estate import *
def run():
    level, catalog = sys.argv[1:3]; c = Site(3, 3, 1, bin=OLD); c.create("kept"); c.fill("kept", items := [dict(pk=S(i)) for i in range(50)]); controls, revoked = c.named("c"), []
    for n in controls: c.stop(n); shutil.copytree(f"{c.dir}/{n}", f"{c.dir}/{n}.old"); c.start(n); c.ready(n)
    def works(key): return outcome(c, "ListTables", _key=key, _t=0).startswith("200")
    def replace(old):
        k = c.call("Heatsink.CreateAccessKey", _key=old, Tables=["*"], Rights=["read", "write", "admin"]); k |= k["AccessKey"]; new = k["AccessKeyId"], k["SecretAccessKey"]
        until(lambda: works(new)); c.call("Heatsink.RevokeAccessKey", _key=new, AccessKeyId=old[0]); revoked.append(old); return new
    def run_as(key, *a): c.env.update(AWS_ACCESS_KEY_ID=key[0], AWS_SECRET_ACCESS_KEY=key[1]); return c.insist(*a, t=30)
    def new_key():
        log(c.must("secrets", "new-key", "--secrets", "secrets")[:50]); id = json.load(open(c.dir + "/secrets/cluster.json"))
        for n in controls: c.export(n); c.stop(n); c.start(n); c.ready(n)
        return id["access_key"], id["secret_key"]
    admin = replace((AK, SK)); c.bin = BIN
    for n in list(c.argv): c.stop(n); c.start(n, BIN); run_as(admin, "status", "--check")
    if level == "4": run_as(admin, "upgrade", "--finish"); admin = replace(admin); unused = new_key(); time.sleep(2); works(unused) and revoked.append(unused)
    for round in range(2):
        if "rotate" in sys.argv:
            for step in ("begin", "switch", "finish"):
                revision = c.must("secrets", "rotate", "--secrets", "secrets", step).split()[-1][:-1]
                for n in c.argv: c.export(n)
                for n in c.argv: until(lambda: f"heatsink_secrets_revision {revision}\n" in c.get(n, "/metrics")[1], 90, n + " revision")
            run_as(admin, "status", "--check")
        pmap(c.kill, controls)
        for n in controls: c.wipe(n); catalog == "old" and shutil.copytree(f"{c.dir}/{n}.old", f"{c.dir}/{n}"); c.reboot(n)
        time.sleep(6); log("the administrator's key works:", works(admin))
        if level == "3": admin = new_key()
        try: until(lambda: canon(c.scan("kept", _key=admin, _t=0))[PLANT == "loss":] == canon(items), 30)
        except TimeoutError as err: log(err, [c.logs(n)[-700:] for n in controls]); return True
        admin = replace(admin); time.sleep(2)
        if alive := [k[0] for k in revoked if works(k)]: log("revoked keys work:", alive); return True
main(run)
