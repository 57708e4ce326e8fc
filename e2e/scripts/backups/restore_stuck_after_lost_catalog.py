import os, sys
from rig.cluster import *
def run():  # with --copy, an earlier copy of the catalog is put back instead of an empty folder
    c = Cluster(cflags=["--ceiling", "5000"], nflags=["--backup-rate", "1"]); c.create("big", budget=6000)
    items = [dict(pk=S(i), v=S(os.urandom(5000).hex())) for i in range(1500)]; c.fill("big", items)
    assert c.cli("backup-all")[0] == 0; set_id = c.sets()[0]["SetId"]; c.drop("big"); c.create("other")
    if "--copy" in sys.argv: c.stop("c0"); shutil.copytree(c.dir + "/c0", c.dir + "/copy"); c.start("c0"); c.check()
    r = c.spawn("restore-all", set_id); time.sleep(2); assert c.desc("big")["TableStatus"] == "CREATING"; c.kill("c0")
    if not CONTROL: shutil.rmtree(c.dir + "/c0")
    if not CONTROL and "--copy" in sys.argv: os.rename(c.dir + "/copy", c.dir + "/c0")
    c.start("c0")
    try: log(r.communicate(timeout=45)[0].strip().split("\n")[-1]); assert r.returncode == 0; return False
    except subprocess.TimeoutExpired: log("restore-all is still waiting")
    d = c.desc("big"); rc, out = c.cli("status", "--check"); log(d["TableStatus"], d["ItemCount"], "items; Problem:", d["RestoreSummary"].get("Problem"), "; status --check:", rc, out.split("\n")[0])
    c.backup("other"); log("backed up another table"); log(r.communicate(timeout=40)[0].strip().split("\n")[-1], "whole:", canon(c.scan("big")) == canon(items))
    return True
main(run)
