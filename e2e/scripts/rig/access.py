"""Starts a cluster with `heatsink dev` on loopback, and signs raw requests to it."""
import hashlib, hmac, http.client, json, os, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, uuid
BIN = os.environ.get("HEATSINK", "heatsink")
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
OWN = set("""DescribePartitions LocateKeys SplitPartition MergePartitions PrepareTable DescribePreparation DescribeHeat
RestoreTableWithSettings MovePartition RebuildMap DrainNode UndrainNode RemoveNode DeclareNodeLost DescribeUpgrade FinishUpgrade
CreateAccessKey ListAccessKeys RevokeAccessKey CreateBackupSet ListBackupSets DescribeBackupSet DeleteBackupSet DescribeCluster
ProbeCluster DescribeHistory FindTables""".split())

def sign(addr, key, secret, op, body, rid=None, at=None, extra=None):
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(at or time.time()))
    h = {"host": addr, "x-amz-date": stamp, "x-amz-target": ("Heatsink." if op in OWN else "DynamoDB_20120810.") + op}
    if rid is not False:
        h["x-heatsink-request-id"] = rid or str(uuid.uuid4())
    h.update(extra or {})
    names = ";".join(sorted(h))
    canon = "POST\n/\n\n" + "".join(f"{k}:{h[k]}\n" for k in sorted(h)) + f"\n{names}\n" + hashlib.sha256(body).hexdigest()
    scope = f"{stamp[:8]}/local/dynamodb/aws4_request"
    k = ("AWS4" + secret).encode()
    for p in scope.split("/"):
        k = hmac.digest(k, p.encode(), "sha256")
    sig = hmac.digest(k, f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(canon.encode('latin1')).hexdigest()}".encode(), "sha256").hex()
    h["authorization"] = f"AWS4-HMAC-SHA256 Credential={key}/{scope}, SignedHeaders={names}, Signature={sig}"
    h["content-type"] = "application/x-amz-json-1.0"
    return h

class Reply:
    def __init__(s, status, headers, raw, took):
        s.status, s.headers, s.raw, s.took, s.ok = status, headers, raw, took, status == 200
    @property
    def j(s):
        try: return json.loads(s.raw)
        except ValueError: return {}
    @property
    def kind(s): return "ok" if s.ok else s.j.get("__type", "no-answer").split("#")[-1]
    def __repr__(s): return f"<{s.status} {s.took:.2f}s {s.headers.get('x-heatsink-refusal', '')} {len(s.raw)}B {s.raw[:260].decode(errors='replace').replace('com.amazonaws.dynamodb.v20120810#', '')}>"

class Client:
    def __init__(s, addr, key, secret, tls=None):
        s.addr, s.key, s.secret, s.tls, s.local = addr, key, secret, tls, threading.local()
    def send(s, headers, body, method="POST", path="/", timeout=40):
        t = time.time()
        try:
            c = getattr(s.local, "c", None) or (http.client.HTTPSConnection(s.addr, timeout=timeout, context=s.tls) if s.tls else http.client.HTTPConnection(s.addr, timeout=timeout))
            s.local.c = c
            c.request(method, path, body, headers)
            r = c.getresponse()
            return Reply(r.status, {k.lower(): v for k, v in r.getheaders()}, r.read(), time.time() - t)
        except (OSError, http.client.HTTPException) as e:
            s.local.c = None
            return Reply(0, {}, repr(e).encode(), time.time() - t)
    def __call__(s, op, body=None, rid=None, **kw):
        if not isinstance(body, bytes):
            body = json.dumps(kw if body is None else body, separators=(",", ":")).encode()
        return s.send(sign(s.addr, s.key, s.secret, op, body, rid), body)
    def must(s, op, body=None, **kw):
        rid, end = str(uuid.uuid4()), time.time() + 60
        while True:
            r = s(op, body, rid, **kw)
            if r.ok: return r.j
            if time.time() > end or r.status == 400 and "Throughput" not in r.kind: raise RuntimeError(f"{op}: {r}")
            time.sleep(.2)
    def table(s, name, sort=None, budget=1000, tags=None, attrs=None, pk="S", **kw):
        attrs = {"pk": pk, **({"sk": sort} if sort else {}), **(attrs or {})}
        if tags: kw["Tags"] = [{"Key": "heatsink:" + k, "Value": str(v)} for k, v in tags.items()]
        s.must("CreateTable", TableName=name, KeySchema=schema("pk", "sk" if sort else None), ProvisionedThroughput=units(budget),
               AttributeDefinitions=[{"AttributeName": k, "AttributeType": v} for k, v in attrs.items()], **kw)
        s.active(name)
    def active(s, name, within=60):
        def ready():
            t = s("DescribeTable", TableName=name).j.get("Table", {})
            return t.get("TableStatus") == "ACTIVE" and all(g["IndexStatus"] == "ACTIVE" for g in t.get("GlobalSecondaryIndexes", []))
        if not until(ready, within): raise RuntimeError(name + " is not ACTIVE")
    def new_key(s, tables, rights, **kw):
        k = s.must("CreateAccessKey", Tables=tables, Rights=rights, **kw)["AccessKey"]
        return Client(s.addr, k["AccessKeyId"], k["SecretAccessKey"], s.tls)
    def at(s, addr, tls=None): return Client(addr, s.key, s.secret, tls)

def schema(h, r=None): return [{"AttributeName": h, "KeyType": "HASH"}] + ([{"AttributeName": r, "KeyType": "RANGE"}] if r else [])
def units(n): return {"ReadCapacityUnits": n, "WriteCapacityUnits": n}
def gsi(name, h, r=None, budget=1000, projection="ALL"):
    return {"IndexName": name, "KeySchema": schema(h, r), "Projection": {"ProjectionType": projection}, "ProvisionedThroughput": units(budget)}
def S(x): return {"S": x}
def N(x): return {"N": str(x)}
def until(f, within, step=.2):
    end = time.time() + within
    while time.time() < end:
        if f(): return True
        time.sleep(step)
    return False

class Cluster:
    """A watchdog ends the cluster if its processes take more than cap_mb together."""
    def __init__(s, nodes=3, routers=1, controls=1, ceiling=500, flags=(), env=None, cap_mb=9000):
        s.dir, s.extra, s.peak, s.capped, s.closed = tempfile.mkdtemp(prefix="access-"), [], {}, False, False
        s.dev = subprocess.Popen([BIN, "dev", "--dir", s.dir + "/c", "--nodes", str(nodes), "--routers", str(routers), "--controls", str(controls),
                                  "--ceiling", str(ceiling), "--port", "0", *flags], stdout=open(s.dir + "/dev.out", "w"), stderr=subprocess.STDOUT, env={**os.environ, **(env or {})})
        s.procs = {}
        if not until(lambda: os.path.exists(s.dir + "/c/cluster.json"), 60):
            s.close()
            raise RuntimeError("the cluster did not start")
        s.info = json.load(open(s.dir + "/c/cluster.json"))
        s.procs = {p["name"]: p for p in s.info["processes"]}
        s.routers = [p["address"] for p in s.role("router")]
        s.admin = Client(s.routers[0], s.info["access_key"], s.info["secret_key"])
        threading.Thread(target=s.watch, args=(cap_mb,), daemon=True).start()
    def role(s, role): return [p for p in s.procs.values() if p["role"] == role]
    def rss(s):
        out = {}
        for n, p in list(s.procs.items()):
            try: out[n] = int(open(f"/proc/{p['pid']}/statm").read().split()[1]) // 256
            except OSError: out[n] = 0
        return out
    def watch(s, cap):
        while not s.closed:
            now = s.rss()
            for n, v in now.items(): s.peak[n] = max(s.peak.get(n, 0), v)
            if sum(now.values()) > cap:
                s.capped = True
                print("over the cap on memory:", now, flush=True)
                return s.kill_all()
            time.sleep(.05)
    def dead(s): return [n for n, v in s.rss().items() if v == 0]
    def signal(s, name, sig): os.kill(s.procs[name]["pid"], sig)
    def start(s, name, argv=None, role=None):
        p = subprocess.Popen(argv or s.procs[name]["argv"], stdout=subprocess.DEVNULL, stderr=open(f"{s.dir}/{name}.again.log", "a"))
        s.extra.append(p)
        s.procs.setdefault(name, {"name": name, "role": role, "argv": argv})["pid"] = p.pid
        return p
    def cli(s, *a, timeout=90):
        return subprocess.run([BIN, *a, "--cluster", s.dir + "/c/cluster.json"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout)
    def logs(s, pattern, most=8):
        out = subprocess.run(["grep", "-rhaE", "--exclude-dir=store", "--include=*.log", "--include=dev.out", pattern, s.dir], capture_output=True).stdout
        return [l[:400] for l in out.decode(errors="replace").splitlines()[:most]]
    def kill_all(s):
        for p in s.procs.values():
            try:
                if s.dir in open(f"/proc/{p['pid']}/cmdline").read(): os.kill(p["pid"], signal.SIGKILL)
            except OSError: pass
    def close(s):
        s.closed = True
        s.kill_all()
        for p in s.extra: p.kill(); p.wait()
        s.dev.terminate()
        try: s.dev.wait(15)
        except subprocess.TimeoutExpired: s.dev.kill()
        shutil.rmtree(s.dir, ignore_errors=True)
    def __enter__(s): return s
    def __exit__(s, *a): s.close()

class Bystander(threading.Thread):
    """Writes a small item 20 times a second, to ever new keys."""
    def __init__(s, client, tables):
        super().__init__(daemon=True)
        s.c, s.tables, s.seen, s.going = client, tables, [], True
        s.start()
    def run(s):
        i = 0
        while s.going:
            i += 1
            r = s.c("PutItem", TableName=s.tables[i % len(s.tables)], Item={"pk": S(f"by{i}")})
            s.seen.append(r)
            time.sleep(.05)
    def take(s):
        seen, s.seen = s.seen, []
        t = sorted(r.took for r in seen) or [0]
        return {"n": len(seen), "failed": sum(not r.ok for r in seen), "p50": round(t[len(t) // 2], 3), "max": round(t[-1], 3)}

def main(test):
    """Exits 1 if test(control) finds the bug, 0 if not, and 2 if the rig fails."""
    signal.signal(signal.SIGTERM, lambda *a: sys.exit(2))
    try: bug = test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG SHOWN" if bug else "not shown")
    sys.exit(1 if bug else 0)
