"""A set is deleted while another cluster restores it, and can't write its notice. restore-all must soon fail and say why, and the table must stay shut."""
from rig.cluster import *
def run():
    a = Cluster(cflags=["--ceiling", "20000"]); b = Cluster(backups=a.backups, cflags=["--ceiling", "20000"], nflags=["--backup-rate", "1"])
    a.create("players", budget=20000, tags={"heatsink:partitions": "1", "heatsink:reshape": "off"}); a.fill("players", [dict(pk=S(i), v=S(os.urandom(25000).hex())) for i in range(400)])
    assert a.cli("backup-all")[0] == 0; id = a.sets()[0]["SetId"]; open(a.dir + "/backups/restores", "w").close()  # in its folder's way
    restoring = b.spawn("restore-all", id); until(lambda: b.desc("players")); time.sleep(2); assert a.cli("backup-sets", "delete", id)[0] == 0
    try: said = restoring.communicate(timeout=45)[0]
    except subprocess.TimeoutExpired: log("restore-all is still waiting"); return True
    log(said); shut = b.desc("players")["TableStatus"] == "CREATING"; b.drop("players"); b.check()
    return not (shut and restoring.returncode == 1 and "its backup has been deleted" in said)
main(run)
