"""A cluster of separate processes on loopback, with an operator's commands, and a client that retries under one request ID."""
import socket
from rig.launch import *
main, tp, ks = judge, units, schema
class Err(Exception):
    def __init__(s, status, type, msg): super().__init__(f"{status} {type} {msg}"); s.status, s.type = status, type
def until(f, secs=60, what=""):
    last = [None]
    def look():
        try: return f()
        except (Err, OSError) as e: last[0] = e
    if r := poll(look, secs, .2): return r
    raise TimeoutError(f"{what}: {last[0]}")
def claim_ports():
    for base in range(23000, 24000, 50):
        s = socket.socket()
        try: s.bind(("127.0.0.1", base + 49)); return base, s
        except OSError: s.close()
    raise RuntimeError("no free ports")
class Cluster(ByHand):
    def __init__(s, nodes=3, controls=1, routers=1, bin=BIN, backups=None, cflags=(), nflags=(), rflags=("--private-network",), zones=0):
        super().__init__(bin); s.base, s.lock = claim_ports(); s.p, s.argv, s.addr, s.met = {}, {}, {}, {}
        s.backups = backups or f"file://{s.dir}/backups"; s.nflags, s.zones = list(nflags), zones
        s.env = dict(PATH=os.environ["PATH"], HOME=s.dir, HEATSINK_CEILING="500", AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID=AK, AWS_SECRET_ACCESS_KEY=SK, AWS_REGION="local")
        s.ctl = ",".join(f"127.0.0.1:{s.base + 4 * i}" for i in range(controls)); s.routers = [f"r{i}" for i in range(routers)]
        for i in range(controls): s.define(f"c{i}", "control", 4 * i, 4 * i + 3, ["--dir", f"{s.dir}/c{i}", "--mark-dir", s.marks, "--backups", s.backups, *cflags])
        for i in range(nodes): s.node(i)
        for i in range(routers): s.define(f"r{i}", "router", 42 + 2 * i, 43 + 2 * i, list(rflags))
        for n in s.argv: s.start(n)
        s.found(s.ctl); s.ready()
    def node(s, i, zone=None):
        zone = zone or s.zones and f"z{i % s.zones}"
        s.define(f"n{i}", "node", 20 + 2 * i, 21 + 2 * i, ["--dir", f"{s.dir}/n{i}", "--mark-dir", s.marks, *s.nflags] + (["--zone", zone] if zone else []))
    def define(s, n, role, port, met, more):
        s.addr[n], s.met[n] = f"127.0.0.1:{s.base + port}", f"127.0.0.1:{s.base + met}"
        s.argv[n] = s.role(role, s.addr[n], s.met[n], s.ctl) + more
    def start(s, n, bin=None): s.p[n] = s.launch(n, [bin or s.bin] + s.argv[n], env=s.env)
    def stop(s, n, sig=signal.SIGTERM):
        p = s.p[n]; p.send_signal(sig); return p.wait(90)
    def kill(s, n): return s.stop(n, signal.SIGKILL)
    def get(s, n, path): return probe(s.met[n], path, 5)
    def ready(s, *names):
        for n in names or s.argv:
            until(lambda: s.p[n].poll() is not None or s.get(n, "/readyz")[0] == 200, 60, n + " ready")
            assert s.p[n].poll() is None, s.logs(n)[-600:]
    def spawn(s, *a):
        env = dict(s.env, HEATSINK_ENDPOINTS=",".join(s.addr[r] for r in s.routers), HEATSINK_FROM_ACCESS_KEY=AK, HEATSINK_FROM_SECRET_KEY=SK)
        s.launched.append(p := subprocess.Popen([s.bin, *a], env=env, cwd=s.dir, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)); return p
    def cli(s, *a, t=60):
        p = s.spawn(*a)
        try: out = p.communicate(timeout=t)[0]; return p.returncode, out.strip()
        except subprocess.TimeoutExpired: p.kill(); return "timeout", p.communicate()[0].strip()
    def check(s, t=90): until(lambda: s.cli("status", "--check")[0] == 0, t, "status --check")
    def once(s, op, body, id=None, r="r0", key=(AK, SK)):
        a = s.connections.call(s.addr[r], op, body, own(id or uuid.uuid4().hex), 30, key=key)
        if not a.ok: raise Err(a.status, a.kind, a.body.get("message") or a.body.get("Message"))
        return a.body
    def call(s, op, _id=None, _t=40, _key=(AK, SK), **body):
        id, end, i = _id or uuid.uuid4().hex, time.time() + _t, 0
        while True:
            try: return s.once(op, body, id, s.routers[i % len(s.routers)], _key)
            except Err as e:
                if time.time() > end or e.status == 400 and e.type not in ("ProvisionedThroughputExceededException", "ThrottlingException"): raise
            i += 1; time.sleep(.05)
    def desc(s, t): return s.call("DescribeTable", TableName=t)["Table"]
    def active(s, t, secs=90): until(lambda: is_active(s.desc(t)), secs, t + " active")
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
def canon(items): return sorted(json.dumps(i, sort_keys=True) for i in items)
