"""Adds old catalogs, reboots and other access keys to rig.network."""
import rig.network
from rig.network import *

def kill(procs):
    for p in procs: p.sig(signal.SIGKILL)
    for p in procs: p.kill()
def start(procs):
    for p in procs:
        if not p.p: p.start()
def ready(procs, secs=60): return until(lambda: all(p.get("/readyz")[0] == 200 for p in procs), secs)
def healthy(c): assert until(lambda: c.cli("status", "--check")[0] == 0, 90), c.cli("status")

def go_back(c, name="old", meanwhile=lambda: None):
    """Restarts control on a copy, on empty folders (None), or on its own ("same")."""
    kill(c.controls)
    for p in c.controls:
        if name != "same": sh(f"rm -rf {p.dir}" + (f"; cp -a --sparse=always {p.dir}-{name} {p.dir}" if name else ""))
    if name != "same": forget_marks(c, c.controls)
    meanwhile(); start(c.controls)
def forget_marks(c, procs):
    for p in procs: shutil.rmtree(c.marks + "/" + p.name, True)

class Cluster(rig.network.Cluster):
    def marks_of(s, p):
        """A folder of marks for each process lets one reboot alone."""
        os.makedirs(folder := s.marks + "/" + p.name, 0o700, True); return folder
    def watch(s): pass
def crashed(c): return [p.name for p in c.procs if p.p and p.p.poll() is not None]

def describe(c, t, secs=40):
    o, j = c.sure("DescribeTable", {"TableName": t}, secs); return j.get("Table") or {"TableStatus": o, **j}
def tags(c, arn): return {t["Key"]: t["Value"] for t in c.must("ListTagsOfResource", {"ResourceArn": arn})["Tags"]}
def waiting(c): return [l for l in c.cli("status")[1].splitlines() if l.startswith("Waiting")]
def new_key(): return {"Tables": ["*"], "Rights": ["read", "write"]}

def signer(c, access=AK, secret=SK, at=None):
    """Returns Cluster.call for another key, or with a fixed date."""
    return lambda *a, **k: c.call(*a, **k, key=(access, secret), at=at)
def make_key(c, secs=60):
    k = c.must(".CreateAccessKey", new_key(), secs=secs)["AccessKey"]; return signer(c, k["AccessKeyId"], k["SecretAccessKey"])
