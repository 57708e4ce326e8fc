"""A cluster of `heatsink dev` whose memory is watched, and clients with access keys of their own."""
from rig.launch import *

OWN = set("""DescribePartitions LocateKeys SplitPartition MergePartitions PrepareTable DescribePreparation DescribeHeat
RestoreTableWithSettings MovePartition RebuildMap DrainNode UndrainNode RemoveNode DeclareNodeLost DescribeUpgrade FinishUpgrade
CreateAccessKey ListAccessKeys RevokeAccessKey CreateBackupSet ListBackupSets DescribeBackupSet DeleteBackupSet DescribeCluster
ProbeCluster DescribeHistory FindTables""".split())

class Client:
    def __init__(s, addr, key, secret): s.addr, s.key, s.secret, s.connections = addr, key, secret, Connections()
    def send(s, headers, body, path="/"): return s.connections.send(s.addr, body, headers, 40, path)
    def __call__(s, op, body=None, rid=None, **kw):
        if not isinstance(body, bytes):
            body = json.dumps(kw if body is None else body, separators=(",", ":")).encode()
        return s.connections.call(s.addr, "Heatsink." * (op in OWN) + op, body, own(rid), 40, key=(s.key, s.secret))
    def must(s, op, body=None, **kw):
        rid, end = str(uuid.uuid4()), time.time() + 60
        while True:
            r = s(op, body, rid, **kw)
            if r.ok: return r.body
            if time.time() > end or r.status == 400 and "Throughput" not in r.kind: raise RuntimeError(f"{op}: {r}")
            time.sleep(.2)
    def table(s, name, sort=None, budget=1000, tags=None, attrs=None, pk="S", **kw):
        attrs = {"pk": pk, **({"sk": sort} if sort else {}), **(attrs or {})}
        if tags: kw["Tags"] = own_tags(tags)
        s.must("CreateTable", TableName=name, KeySchema=schema("pk", "sk" if sort else None), ProvisionedThroughput=units(budget), AttributeDefinitions=definitions(attrs), **kw)
        s.active(name)
    def active(s, name, within=60):
        if not poll(lambda: is_active(s("DescribeTable", TableName=name).body.get("Table", {})), within, .2): raise RuntimeError(name + " is not ACTIVE")
    def new_key(s, tables, rights, **kw):
        k = s.must("CreateAccessKey", Tables=tables, Rights=rights, **kw)["AccessKey"]
        return Client(s.addr, k["AccessKeyId"], k["SecretAccessKey"])
    def at(s, addr): return Client(addr, s.key, s.secret)

def gsi(name, h, r=None, budget=1000, projection="ALL"):
    return {"IndexName": name, "KeySchema": schema(h, r), "Projection": {"ProjectionType": projection}, "ProvisionedThroughput": units(budget)}

class Cluster(Dev):
    """A watchdog ends the cluster if its processes take more than cap_mb together."""
    def __init__(s, nodes=3, routers=1, controls=1, ceiling=500, cap_mb=9000):
        super().__init__("--nodes", nodes, "--routers", routers, "--controls", controls, "--ceiling", ceiling)
        s.named, s.routers, s.capped = {p["name"]: p for p in s.procs}, s.addresses("router"), False
        s.admin = Client(s.routers[0], *s.key)
        bg(s.watch, cap_mb)
    def rss(s):
        out = {}
        for n, p in s.named.items():
            try: out[n] = int(open(f"/proc/{p['pid']}/statm").read().split()[1]) // 256
            except OSError: out[n] = 0
        return out
    def watch(s, cap):
        while not s.closed:
            now = s.rss()
            if sum(now.values()) > cap:
                s.capped = True
                print("over the cap on memory:", now, flush=True)
                return s.kill_all()
            time.sleep(.05)
    def grep(s, pattern, most=8):
        out = subprocess.run(["grep", "-rhaE", "--exclude-dir=store", "--include=*.log", pattern, s.dir], capture_output=True).stdout
        return [l[:400] for l in out.decode(errors="replace").splitlines()[:most]]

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

def main(test): judge(lambda: test(CONTROL))
