"""A cluster of separate processes on loopback, and a small signing client. Importing it moves the script into network and mount namespaces of its own."""
import atexit, datetime, hashlib, hmac, http.client, json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback, uuid
from concurrent.futures import ThreadPoolExecutor
if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-nm", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable] + sys.argv, dict(os.environ, IN_NAMESPACE="1"))
BIN = os.environ.get("HEATSINK", "heatsink"); AK, SK = "AKTESTOPS00000000001", "secret-secret-secret-secret-secret-00001"
CONTROL = "--control" in sys.argv; T0 = time.time()
PLANT = next((a[8:] for a in sys.argv if a.startswith("--plant=")), "")
def log(*a): print("%6.1f" % (time.time() - T0), *a, flush=True)
def pmap(f, xs, n=16):
    with ThreadPoolExecutor(n) as p: return list(p.map(f, xs))
def main(f):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try: bug = f()
    except Exception: traceback.print_exc(); sys.exit(2)
    log("BUG SHOWN" if bug else "not shown"); sys.exit(1 if bug else 0)
class Err(Exception):
    def __init__(s, status, type, msg): super().__init__(f"{status} {type} {msg}"); s.status, s.type = status, type
def until(f, secs=60, what=""):
    end, last = time.time() + secs, None
    while time.time() < end:
        try:
            r = f()
            if r: return r
        except (Err, OSError) as e: last = e
        time.sleep(.2)
    raise TimeoutError(f"{what}: {last}")
def claim_ports():
    first = int(os.environ.get("PORT_BASE", 23000))
    for base in range(first, first + 1000, 50):
        s = socket.socket()
        try: s.bind(("127.0.0.1", base + 49)); return base, s
        except OSError: s.close()
    raise RuntimeError("no free ports")
class Cluster:
    def __init__(s, nodes=3, controls=1, routers=1, bin=BIN, backups=None, cflags=(), nflags=(), rflags=("--private-network",), zones=0):
        s.dir = tempfile.mkdtemp(prefix="ops-"); s.marks = tempfile.mkdtemp(prefix="ops-", dir="/dev/shm")
        s.base, s.lock = claim_ports(); s.bin, s.p, s.argv, s.addr, s.met, s.tl = bin, {}, {}, {}, {}, threading.local()
        atexit.register(s.close); s.backups = backups or f"file://{s.dir}/backups"; s.nflags, s.zones = list(nflags), zones
        s.env = dict(PATH=os.environ["PATH"], HOME=s.dir, AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID=AK, AWS_SECRET_ACCESS_KEY=SK, AWS_REGION="local")
        subprocess.run([bin, "init", "--secrets", s.dir + "/secrets", "--access-key", AK, "--secret-key", SK], check=True, capture_output=True, env=s.env)
        s.ctl = ",".join(f"127.0.0.1:{s.base + 4 * i}" for i in range(controls)); s.routers = [f"r{i}" for i in range(routers)]
        for i in range(controls): s.define(f"c{i}", "control", 4 * i, 4 * i + 3, ["--dir", f"{s.dir}/c{i}", "--mark-dir", s.marks, "--backups", s.backups, *cflags])
        for i in range(nodes): s.node(i)
        for i in range(routers): s.define(f"r{i}", "router", 42 + 2 * i, 43 + 2 * i, list(rflags))
        for n in s.argv: s.start(n)
        s.ready()
    def node(s, i, zone=None):
        zone = zone or s.zones and f"z{i % s.zones}"
        s.define(f"n{i}", "node", 20 + 2 * i, 21 + 2 * i, ["--dir", f"{s.dir}/n{i}", "--mark-dir", s.marks, *s.nflags] + (["--zone", zone] if zone else []))
    def define(s, n, role, port, met, more):
        s.addr[n], s.met[n] = f"127.0.0.1:{s.base + port}", f"127.0.0.1:{s.base + met}"
        s.argv[n] = [role, "--secrets", s.dir + "/secrets", "--listen", s.addr[n], "--metrics", s.met[n], "--control", s.ctl] + more
    def start(s, n, bin=None):
        with open(f"{s.dir}/{n}.log", "ab") as f: s.p[n] = subprocess.Popen([bin or s.bin] + s.argv[n], stdout=f, stderr=f, env=s.env)
    def stop(s, n, sig=signal.SIGTERM):
        p = s.p[n]; p.send_signal(sig); return p.wait(90)
    def kill(s, n): return s.stop(n, signal.SIGKILL)
    def get(s, n, path):
        c = http.client.HTTPConnection(s.met[n], timeout=5); c.request("GET", path); r = c.getresponse(); return r.status, r.read().decode()
    def ready(s, *names):
        for n in names or s.argv:
            until(lambda: s.p[n].poll() is not None or s.get(n, "/readyz")[0] == 200, 60, n + " ready")
            assert s.p[n].poll() is None, s.logs(n)[-600:]
    def logs(s, n): return open(f"{s.dir}/{n}.log", errors="replace").read()
    def close(s):
        for p in s.p.values():
            if p.poll() is None: p.kill(); p.wait()
        shutil.rmtree(s.marks, True); s.lock.close()
        if not os.environ.get("KEEP"): shutil.rmtree(s.dir, True)
    def spawn(s, *a):
        env = dict(s.env, HEATSINK_ENDPOINTS=",".join(s.addr[r] for r in s.routers), HEATSINK_FROM_ACCESS_KEY=AK, HEATSINK_FROM_SECRET_KEY=SK)
        p = s.p[uuid.uuid4().hex] = subprocess.Popen([s.bin, *a], env=env, cwd=s.dir, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True); return p
    def cli(s, *a, t=60):
        p = s.spawn(*a)
        try: out = p.communicate(timeout=t)[0]; return p.returncode, out.strip()
        except subprocess.TimeoutExpired: p.kill(); return "timeout", p.communicate()[0].strip()
    def check(s, t=90): until(lambda: s.cli("status", "--check")[0] == 0, t, "status --check")
    def once(s, op, body, id=None, r="r0", key=(AK, SK)):
        data = json.dumps(body).encode(); now = datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ")
        h = {"content-type": "application/x-amz-json-1.0", "host": s.addr[r], "x-amz-date": now, "x-amz-target": op if "." in op else "DynamoDB_20120810." + op, "x-heatsink-request-id": id or uuid.uuid4().hex}
        names, scope, sha = ";".join(h), now[:8] + "/local/dynamodb/aws4_request", lambda b: hashlib.sha256(b).hexdigest()
        canon = "POST\n/\n\n" + "".join(f"{k}:{v}\n" for k, v in h.items()) + f"\n{names}\n{sha(data)}"; k = ("AWS4" + key[1]).encode()
        for part in scope.split("/") + [f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{sha(canon.encode())}"]: k = hmac.digest(k, part.encode(), "sha256")
        h["authorization"] = f"AWS4-HMAC-SHA256 Credential={key[0]}/{scope}, SignedHeaders={names}, Signature={k.hex()}"
        c = s.tl.__dict__.pop(r, None) or http.client.HTTPConnection(s.addr[r], timeout=30)
        try: c.request("POST", "/", data, h); resp = c.getresponse(); out = json.loads(resp.read())
        except (OSError, http.client.HTTPException) as e: raise Err(0, "NoAnswer", repr(e))
        s.tl.__dict__[r] = c
        if resp.status != 200: raise Err(resp.status, out.get("__type", "").split("#")[-1], out.get("message") or out.get("Message"))
        return out
    def call(s, op, _id=None, _t=40, _key=(AK, SK), **body):
        id, end, i = _id or uuid.uuid4().hex, time.time() + _t, 0
        while True:
            try: return s.once(op, body, id, s.routers[i % len(s.routers)], _key)
            except Err as e:
                if time.time() > end or e.status == 400 and e.type not in ("ProvisionedThroughputExceededException", "ThrottlingException"): raise
            i += 1; time.sleep(.05)
    def desc(s, t): return s.call("DescribeTable", TableName=t)["Table"]
    def active(s, t, secs=90): until(lambda: (d := s.desc(t))["TableStatus"] == "ACTIVE" and all(g["IndexStatus"] == "ACTIVE" for g in d.get("GlobalSecondaryIndexes", [])), secs, t + " active")
    def create(s, t, sk=False, budget=200, attrs=(), tags={}, wait=True, **more):
        keys = ["pk", "sk"][:1 + sk]; more.update(dict(ProvisionedThroughput=tp(budget)) if budget else dict(BillingMode="PAY_PER_REQUEST"))
        if tags: more["Tags"] = [dict(Key=k, Value=v) for k, v in tags.items()]
        s.call("CreateTable", TableName=t, KeySchema=ks(*keys), AttributeDefinitions=[dict(AttributeName=a, AttributeType="S") for a in keys + list(attrs)], **more)
        if wait: s.active(t)
    def fill(s, t, items):
        def one(b):
            left = {t: [{"PutRequest": {"Item": i}} for i in b]}
            while left := s.call("BatchWriteItem", RequestItems=left).get("UnprocessedItems"): time.sleep(.05)
        pmap(one, [items[i:i + 25] for i in range(0, len(items), 25)], 8)
    def scan(s, t, **more):
        out = []
        if "IndexName" not in more: more["ConsistentRead"] = True
        while True:
            r = s.call("Scan", TableName=t, **more); out += r["Items"]
            if not r.get("LastEvaluatedKey"): return out
            more["ExclusiveStartKey"] = r["LastEvaluatedKey"]
    def backup(s, t, wait=True):
        arn = s.call("CreateBackup", TableName=t, BackupName="test")["BackupDetails"]["BackupArn"]
        if wait: until(lambda: s.bstate(arn)["BackupStatus"] == "AVAILABLE", 180, "backup")
        return arn
    def bstate(s, arn): return s.call("DescribeBackup", BackupArn=arn)["BackupDescription"]["BackupDetails"]
    def sets(s): return s.call("Heatsink.ListBackupSets")["Sets"] or []
    def drop(s, t):
        s.call("DeleteTable", TableName=t); until(lambda: t not in s.call("ListTables")["TableNames"], 90, "deletion")
def S(x): return {"S": str(x)}
def N(x): return {"N": str(x)}
def tp(r, w=None): return dict(ReadCapacityUnits=r, WriteCapacityUnits=w or r)
def ks(*a): return [dict(AttributeName=n, KeyType=k) for n, k in zip(a, ("HASH", "RANGE"))]
def canon(items): return sorted(json.dumps(i, sort_keys=True) for i in items)
