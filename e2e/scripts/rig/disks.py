"""A Heatsink cluster of separate processes, in a private network and mount namespace, with disks that can fail."""
import datetime, hashlib, hmac, http.client, json, os, random, re, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, uuid

HERE = os.path.dirname(os.path.abspath(__file__))
BIN = os.environ.get("HEATSINK")
KEY, SECRET = "AKIDDISKTEST00000000", "disk-test-secret-0000000000000000000000"
CONTROL = "--control" in sys.argv
T0 = time.time()

def say(*a): print("%6.1f" % (time.time() - T0), *a, flush=True)

def until(f, limit, what=None):
    end = time.time() + limit
    while time.time() < end:
        if v := f(): return v
        time.sleep(0.1)
    if what: raise RuntimeError("timed out: " + what)

def main(body):
    """Runs body(cluster), which returns whether the bug showed."""
    if not os.environ.get("RIG_INSIDE"):
        os.environ["RIG_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "-mn" if os.geteuid() == 0 else "-rmn", sys.executable, "-B"] + sys.argv)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    c, code = Cluster(), 2
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        code = 1 if body(c) else 0
        say("THE BUG SHOWED" if code else "the bug did not show")
    except Exception: traceback.print_exc()
    finally: c.close()
    os._exit(code)

class Disk:
    def __init__(s, c, at):
        prog = os.environ.get("FAULTFS") or c.dir + "/faultfs"
        if not os.path.exists(prog):  # run "go mod download" in faultfs once beforehand: there is no network here
            subprocess.check_call(["go", "build", "-buildvcs=false", "-o", prog, "."], cwd=HERE + "/tools/faultfs")
        os.makedirs(at)
        s.at, s.lock = at, threading.Lock()
        s.p = subprocess.Popen([prog, at], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert s.p.stdout.readline(), "faultfs did not mount"
    def do(s, do, **k):
        with s.lock:
            s.p.stdin.write(json.dumps(dict(k, do=do)) + "\n"); s.p.stdin.flush()
            return json.loads(s.p.stdout.readline())
    def rule(s, op, path="", **k): s.do("rule", op=op, path=path, **k)
    def hits(s): return s.do("look")["hits"] or []
    def clear(s): return s.do("clear")["hits"] or []

class Proc:
    def __init__(s, c, name, role, port, args):
        s.c, s.name, s.port, s.addr, s.p, s.disk = c, name, port, "127.0.0.1:%d" % port, None, None
        s.logfile, s.marks, s.prefix = "%s/%s.log" % (c.dir, name), "%s/marks/%s" % (c.dir, name), []
        s.argv = [BIN, role, "--secrets", c.dir + "/secrets", "--listen", s.addr, "--control", "127.0.0.1:22000", "--metrics", "127.0.0.1:%d" % (port + 5)] + [str(a) for a in args]
        if role != "router":
            s.dir = "%s/%s/d" % (c.dir, name)
            s.argv += ["--dir", s.dir, "--mark-dir", s.marks]
    def start(s):
        with open(s.logfile, "ab") as f: s.p = subprocess.Popen(s.prefix + s.argv, stdout=f, stderr=f, stdin=subprocess.DEVNULL, env=dict(os.environ, AWS_EC2_METADATA_DISABLED="true"))
        return s
    def alive(s): return s.p is not None and s.p.poll() is None
    def stop(s, sig=signal.SIGKILL):
        if s.alive(): s.p.send_signal(sig); s.p.wait(40)
    def power_cut(s, chance=0.5):
        if s.alive(): s.p.send_signal(signal.SIGKILL)
        s.disk.do("cut", name="cut", chance=chance)
        s.p.wait(40); s.disk.do("restore", name="cut"); s.forget_mark()
    def forget_mark(s): shutil.rmtree(s.marks, ignore_errors=True)
    def log(s): return open(s.logfile, errors="replace").read()
    def grep(s, pattern): return [l.replace(s.c.dir, "") for l in s.log().splitlines() if re.search(pattern, l)]
    def get(s, path):
        try:
            h = http.client.HTTPConnection("127.0.0.1", s.port + 5, timeout=3); h.request("GET", path); r = h.getresponse()
            return r.status, r.read().decode()
        except (OSError, http.client.HTTPException) as e: return 0, str(e)
    def ready(s): return s.get("/readyz")[0] == 200
    def files(s, ext): return sorted(s.dir + "/data/" + f for f in os.listdir(s.dir + "/data") if re.search(ext, f))
    def set_aside(s): return [f for f in os.listdir(s.dir) if f.startswith("damaged-")]

class Cluster:
    def __init__(s):
        s.dir, s.procs, s.nodes, s.mounts, s.local = tempfile.mkdtemp(prefix="heatsink-disk-"), [], [], [], threading.local()
    def tmpfs(s, at, size):
        os.makedirs(at, exist_ok=True); subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=" + size, "tmpfs", at]); s.mounts.append(at)
    def start(s, nodes=3, fuse=True, node_args=(), control_args=(), prepare=None):
        s.tmpfs(s.dir + "/marks", "8m")
        subprocess.check_call([BIN, "init", "--secrets", s.dir + "/secrets", "--access-key", KEY, "--secret-key", SECRET], stdout=subprocess.DEVNULL)
        s.control = s.add("control", "control", 22000, ["--ceiling", 1000000, "--default-budget", 1000000, *control_args]).start()
        for i in range(nodes):
            n = s.add("node%d" % i, "node", 22100 + 10 * i, ["--zone", "z%d" % (i % 3), *node_args]); s.nodes.append(n)
            if fuse: n.disk = Disk(s, os.path.dirname(n.dir))
            if prepare: prepare(n)
            n.start()
        s.router = s.add("router", "router", 22010, ["--private-network"]).start()
        until(lambda: all(p.ready() for p in s.procs), 40, "start")
    def add(s, *a): s.procs.append(Proc(s, *a)); return s.procs[-1]
    def close(s):
        for p in s.procs:
            if p.alive(): p.p.kill()
        for p in s.procs:
            if p.disk: p.disk.p.kill(); s.mounts.append(p.disk.at)
            if p.p: p.p.wait()
        for m in s.mounts: subprocess.call(["umount", "-l", m])
        if keep := os.environ.get("KEEP_LOGS"):
            os.makedirs(keep, exist_ok=True)
            for p in s.procs: shutil.copy(p.logfile, keep)
        shutil.rmtree(s.dir, ignore_errors=True)
    def call(s, op, body, rid=None):
        """One attempt. The status is 0 if no answer came."""
        data, now = json.dumps(body).encode(), datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ")
        h = {"content-type": "application/x-amz-json-1.0", "host": "127.0.0.1:22010", "x-amz-date": now, "x-amz-target": op if "." in op else "DynamoDB_20120810." + op, "x-heatsink-request-id": rid or str(uuid.uuid4())}
        signed, scope, k = ";".join(h), now[:8] + "/local/dynamodb/aws4_request", ("AWS4" + SECRET).encode()
        canon = "POST\n/\n\n%s\n%s\n%s" % ("".join("%s:%s\n" % x for x in h.items()), signed, hashlib.sha256(data).hexdigest())
        for part in scope.split("/") + ["AWS4-HMAC-SHA256\n%s\n%s\n%s" % (now, scope, hashlib.sha256(canon.encode()).hexdigest())]: k = hmac.digest(k, part.encode(), "sha256")
        h["authorization"] = "AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s" % (KEY, scope, signed, k.hex())
        try:
            if not getattr(s.local, "h", None): s.local.h = http.client.HTTPConnection("127.0.0.1", 22010, timeout=20)
            s.local.h.request("POST", "/", data, h); r = s.local.h.getresponse()
            return r.status, json.loads(r.read())
        except (OSError, http.client.HTTPException) as e:
            s.local.h = None
            return 0, {"message": str(e)}
    def must(s, op, body, limit=40):
        rid, end = str(uuid.uuid4()), time.time() + limit
        while True:
            code, r = s.call(op, body, rid)
            if code == 200: return r
            if time.time() > end or code == 400 and "Throughput" not in r["__type"]: raise RuntimeError("%s: %s %s" % (op, code, r))
            time.sleep(0.05)
    def table(s, name="tab", partitions=1, reshape="off", **more):
        s.must("CreateTable", dict(dict(TableName=name, BillingMode="PAY_PER_REQUEST", KeySchema=[dict(AttributeName="pk", KeyType="HASH")], AttributeDefinitions=[dict(AttributeName="pk", AttributeType="S")],
            Tags=[dict(Key="heatsink:partitions", Value=str(partitions))] + [dict(Key="heatsink:reshape", Value="off")] * (reshape == "off")), **more))
        until(lambda: s.must("DescribeTable", dict(TableName=name))["Table"]["TableStatus"] == "ACTIVE" and s.healthy(name), 40, "table")
    def partitions(s, name="tab"): return s.call("Heatsink.DescribePartitions", dict(TableName=name))[1].get("Partitions", [])
    def healthy(s, name="tab"): return (ps := s.partitions(name)) and all(p["Healthy"] and p["Leader"] for p in ps)
    def leader(s, name="tab"): return until(lambda: next((n for p in s.partitions(name)[:1] for n in s.nodes if n.addr == p["Leader"] and n.alive()), None), 30, "leader")
    def put(s, key, table="tab", **attrs): return s.must("PutItem", dict(TableName=table, Item=dict({k: {"N": str(v)} if isinstance(v, int) else {"S": v} for k, v in attrs.items()}, pk={"S": key})))
    def get(s, key, table="tab", limit=40): return s.must("GetItem", dict(TableName=table, Key={"pk": {"S": key}}, ConsistentRead=True), limit).get("Item")
    def cli(s, *args):
        env = dict(os.environ, AWS_EC2_METADATA_DISABLED="true", HEATSINK_ENDPOINTS="127.0.0.1:22010", AWS_ENDPOINT_URL="http://127.0.0.1:22010", AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=SECRET)
        r = subprocess.run([BIN, *args], env=env, capture_output=True, text=True, timeout=60, cwd=s.dir)
        return (r.stdout + r.stderr).replace(s.dir, "")

def noise(size): return os.urandom(size // 2 + 1).hex()[:size]

def parallel(f, things, threads=8):
    from concurrent.futures import ThreadPoolExecutor
    with ThreadPoolExecutor(threads) as pool: return list(pool.map(f, things))
