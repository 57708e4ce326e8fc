"""Adds upgrades and a few short forms to the rig of experiments/bugs/txn."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "bugs", "txn", "rig"))
from rig import *

NEW = os.environ["HEATSINK"]


def old_cluster(*flags, **sizes):
    """Starts a cluster of the binary in $OLD_BIN."""
    os.environ["HEATSINK"] = os.environ["OLD_BIN"]
    try:
        return Cluster(*flags, **sizes)
    finally:
        os.environ["HEATSINK"] = NEW


def ready(p, patience=30):
    until = time.time() + patience
    while time.time() < until:
        try:
            conn = http.client.HTTPConnection(p["metrics"], timeout=2)
            conn.request("GET", "/readyz")
            if conn.getresponse().status == 200:
                return True
        except OSError:
            pass
        time.sleep(0.1)
    return False


def replace(c, p, binary=None, sig=signal.SIGTERM, down=0):
    if c.alive(p):
        c.signal(p, sig)
    while c.alive(p):
        time.sleep(0.02)
    time.sleep(0.2 + down)
    p["argv"][0] = binary or p["argv"][0]
    c.restart(p)


def upgrade(c, members):
    for p in sorted(members, key=lambda p: p["role"]):
        replace(c, p, NEW)
        assert ready(p), p["name"]


def command(c, *words):
    return subprocess.run([NEW, *words, "--endpoints", c.routers[0]["address"], "--access-key", KEY],
                          env={**os.environ, "HEATSINK_SECRET_KEY": SECRET}, capture_output=True, text=True)


def finish(c, patience=30):
    until = time.time() + patience
    while True:
        r = command(c, "upgrade", "--finish")
        if r.returncode == 0:
            return r.stdout
        if time.time() > until:
            raise RuntimeError(r.stdout + r.stderr)
        time.sleep(1)


def drop(c, table, router=0):
    c.must("DeleteTable", {"TableName": table}, router)
    while c.call("DescribeTable", {"TableName": table}, router).status == 200:
        time.sleep(0.05)


def own_id(text=None):
    return {"x-heatsink-request-id": text or str(uuid.uuid4())}


def spawn(f, *args):
    t = threading.Thread(target=f, args=args, daemon=True)
    t.start()
    return t


def logged(c, pattern):
    """Returns the lines of the members' logs that match."""
    return subprocess.run(["grep", "-rhIE", "--include=*.log", pattern, c.dir], capture_output=True, text=True).stdout.splitlines()
