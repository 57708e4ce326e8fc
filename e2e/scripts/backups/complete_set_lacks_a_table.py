"""A set that is AVAILABLE must hold every table that it counts as done. One table is deleted and made again
after backup-all has begun, and before its turn; --control leaves it alone."""
from rig.cluster import *
def run():
    a = Cluster(cflags=["--ceiling", "20000"], nflags=["--backup-rate", "1"]); b = Cluster(backups=a.backups, cflags=["--ceiling", "20000"])
    def make(t, n=14): a.create(t, budget=4000); a.fill(t, [dict(pk=S(i), v=S(os.urandom(25000).hex())) for i in range(n)])
    pmap(make, [f"table{i:02}" for i in range(80)], 4); make("wallets", 1)
    p = a.spawn("backup-all"); until(lambda: [s for s in a.sets() if s["Tables"]])
    if not CONTROL:
        try: a.drop("wallets"); make("wallets", 1); assert p.poll() is None
        except Err as e: log(e); assert e.type == "ResourceInUseException"
    log(p.communicate(timeout=120)[0].strip().split("\n")[-1]); log(a.cli("backup-sets")[1]); made = a.sets()[0]
    rc, out = b.cli("restore-all", made["SetId"], t=120); log(out.split("\n")[-1])
    lacking = set(a.call("ListTables")["TableNames"]) - set(b.call("ListTables")["TableNames"]); log("not restored:", lacking)
    return p.returncode == 0 and rc == 0 and lacking
main(run)
