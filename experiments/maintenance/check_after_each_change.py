"""check_after_each_change.py c|n [kill] [--control]: replaces each control process's or node's disk in turn, and goes on as soon as `status --check` passes."""
from common import *
def run():
    c = Cluster(3, 3, zones=3); c.create("players", budget=2000); items = [dict(pk=S(i), v=S(os.urandom(400).hex())) for i in range(1000)]; c.fill("players", items)
    k = c.call("Heatsink.CreateAccessKey", Tables=["*"], Rights=["read"])["AccessKey"]; c.check()
    for n in [sys.argv[1] + i for i in "012"]:
        c.stop(n, signal.SIGKILL if "kill" in sys.argv else signal.SIGTERM); shutil.rmtree(f"{c.dir}/{n}"); c.start(n); began = time.time()
        if CONTROL: time.sleep(8)
        try: c.check(25); log(n, "passed after %.2f s" % (time.time() - began))
        except TimeoutError: log(n, c.cli("status", "--check")); return True
    key = outcome(c, "ListTables", _t=5, _key=(k["AccessKeyId"], k["SecretAccessKey"])); log(key)
    return not key.startswith("200") or canon(c.scan("players")) != canon(items)
main(run)
