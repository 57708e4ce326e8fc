"""A cluster of separate processes, on disks that can fail."""
from rig.launch import *

ROUTER, say = "127.0.0.1:22010", log

def until(f, limit, what=None):
    if v := poll(f, limit): return v
    if what: raise RuntimeError("timed out: " + what)

def main(body): judge(lambda: body(Cluster()))

class Disk:
    """A file system in memory, which can lose what wasn't synced."""
    def __init__(s, c, at): s.mount(at, tool("faultfs", c.dir))
    def mount(s, at, *command):
        os.makedirs(at)
        s.at, s.lock = at, threading.Lock()
        s.p = subprocess.Popen([*command, at], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert s.p.stdout.readline(), "the disk did not mount"
    def do(s, do, **k):
        with s.lock:
            s.p.stdin.write(json.dumps(dict(k, do=do)) + "\n"); s.p.stdin.flush()
            return json.loads(s.p.stdout.readline())
    def rule(s, op, path="", **k): s.do("rule", op=op, path=path, **k)
    def hits(s): return s.do("look")["hits"] or []
    def clear(s): return s.do("clear")["hits"] or []

class PassingDisk(Disk):
    """One that passes its calls on to a real folder."""
    def __init__(s, c, at): s.real = at + ".real"; os.makedirs(s.real); s.mount(at, tool("passfs", c.dir), s.real)

class Proc:
    def __init__(s, c, name, role, port, args):
        s.c, s.name, s.port, s.addr, s.p, s.disk = c, name, port, "127.0.0.1:%d" % port, None, None
        s.marks, s.metrics = "%s/marks/%s" % (c.dir, name), "127.0.0.1:%d" % (port + 5)
        s.argv = [BIN, *c.role(role, s.addr, s.metrics, c.control), *map(str, args)]
        if role != "router":
            s.dir = "%s/%s/d" % (c.dir, name)
            s.argv += ["--dir", s.dir, "--mark-dir", s.marks]
    def start(s): s.p = s.c.launch(s.name, s.argv); return s
    def alive(s): return s.p is not None and s.p.poll() is None
    def stop(s, sig=signal.SIGKILL):
        if s.alive(): s.p.send_signal(sig); s.p.wait(40)
    def forget_mark(s): shutil.rmtree(s.marks, ignore_errors=True)
    def log(s): return s.c.logs(s.name)
    def grep(s, pattern): return [l.replace(s.c.dir, "") for l in s.log().splitlines() if re.search(pattern, l)]
    def get(s, path): return probe(s.metrics, path, 3)
    def ready(s): return s.get("/readyz")[0] == 200
    def files(s, ext): return sorted(s.dir + "/data/" + f for f in os.listdir(s.dir + "/data") if re.search(ext, f))

class Cluster(ByHand):
    def __init__(s): s.procs, s.nodes, s.mounts = [], [], []; super().__init__()
    def tmpfs(s, at, size):
        os.makedirs(at, exist_ok=True); subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=" + size, "tmpfs", at]); s.mounts.append(at)
    def start(s, nodes=3, fuse=True, node_args=(), control_args=(), prepare=None, controls=1, control_fuse=False, disk=Disk):
        s.control = ",".join("127.0.0.1:%d" % (22020 + 10 * i) for i in range(controls))
        s.tmpfs(s.dir + "/marks", "8m")
        s.controls = [s.add("control%d" % i, "control", 22020 + 10 * i, ["--ceiling", 1000000, "--default-budget", 1000000, *control_args]) for i in range(controls)]
        for k in s.controls:
            if control_fuse: k.disk = disk(s, os.path.dirname(k.dir))
            k.start()
        for i in range(nodes):
            n = s.add("node%d" % i, "node", 22100 + 10 * i, ["--zone", "z%d" % (i % 3), *node_args]); s.nodes.append(n)
            if fuse: n.disk = disk(s, os.path.dirname(n.dir))
            if prepare: prepare(n)
            n.start()
        s.router = s.add("router", "router", 22010, ["--private-network"]).start()
        s.found(s.control)
        until(lambda: all(p.ready() for p in s.procs), 40, "start")
    def add(s, *a): s.procs.append(Proc(s, *a)); return s.procs[-1]
    def end(s):
        for p in s.launched: p.kill()
        for p in s.procs:
            if p.disk: p.disk.p.kill(); s.mounts.append(p.disk.at)  # a process can't end while a call to its disk is under way
        super().end()
        for m in s.mounts: subprocess.call(["umount", "-l", m])
    def call(s, op, body, rid=None):
        """One attempt. The status is 0 if no answer came."""
        a = s.connections.call(ROUTER, op, body, own(rid)); return a.status, a.body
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
    def new_key(s, comment): return s.must("Heatsink.CreateAccessKey", dict(Tables=["*"], Rights=["read"], Comment=comment))["AccessKey"]["AccessKeyId"]
    def elected(s): return max(s.controls, key=lambda k: (k.grep("msg=elected") or [""])[-1])
    def cli(s, *args):
        env = dict(os.environ, HEATSINK_ENDPOINTS=ROUTER, AWS_ENDPOINT_URL="http://" + ROUTER, AWS_ACCESS_KEY_ID=AK, AWS_SECRET_ACCESS_KEY=SK)
        r = subprocess.run([BIN, *args], env=env, capture_output=True, text=True, timeout=60, cwd=s.dir)
        return (r.stdout + r.stderr).replace(s.dir, "")

def noise(size): return os.urandom(size // 2 + 1).hex()[:size]

def parallel(f, things, threads=8): return pmap(f, things, threads)
