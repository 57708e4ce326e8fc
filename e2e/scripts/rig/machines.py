"""A cluster whose every process has its own release, part of the secrets, marks and group ID, as on a machine of its own."""
from rig.cluster import *
def outcome(c, op, **body):
    try: return "200 " + json.dumps(c.call(op, **body), sort_keys=True)
    except Err as e: return str(e)
def roll(c, bin, names=None):
    for n in names or list(c.argv): c.stop(n); c.start(n, bin); c.ready(n)
def gsi(name, *key, budget=1000, projection="ALL"):
    return dict(IndexName=name, KeySchema=ks(*key), Projection=dict(ProjectionType=projection), **(dict(ProvisionedThroughput=tp(budget)) if budget else {}))
def dead(c): return [(n, c.p[n].returncode, c.logs(n)[-1500:]) for n in c.argv if c.p[n].poll() is not None]
def bulk(n, size=4000): return [dict(pk=S(i // 3), sk=S(i), g=S(i % 97), v=S(os.urandom(size // 2).hex())) for i in range(n)]
class Site(Cluster):
    def __init__(s, *a, **k): s.runs = {}; super().__init__(*a, **k)
    def named(s, role): return [n for n in s.argv if n[0] in role]
    def gid(s, n): return 40000 + int(s.addr[n][-3:])
    def export(s, n, *more): s.must("secrets", "export", "--secrets", "secrets", s.argv[n][0], "secrets-" + n, *more)
    def start(s, n, bin=None):
        if not os.path.exists(f"{s.dir}/secrets-{n}"): s.export(n)
        s.runs[n] = bin or s.runs.get(n, s.bin); os.makedirs(f"{s.marks}/{n}", exist_ok=True)
        own = {s.marks: f"{s.marks}/{n}", s.dir + "/secrets": f"{s.dir}/secrets-{n}"}
        s.p[n] = s.launch(n, [s.runs[n]] + [own.get(a, a) for a in s.argv[n]], env=s.env, group=s.gid(n))
    def reboot(s, n, bin=None): shutil.rmtree(f"{s.marks}/{n}"); s.start(n, bin)
    def wipe(s, n): shutil.rmtree(f"{s.dir}/{n}", True)
    def must(s, *a, t=120):
        rc, out = s.cli(*a, t=t)
        if rc: raise RuntimeError(f"{a}: {rc} {out[-800:]}")
        return out
    def insist(s, *a, t=90):
        end = time.time() + t
        while (r := s.cli(*a, t=t))[0]:
            if time.time() > end: raise RuntimeError(f"{a}: {r}")
            time.sleep(.3)
        return r[1]
    def elected(s): e = s.call("Heatsink.DescribeCluster")["Elected"]; return next(n for n in s.addr if s.addr[n] == e)
    def cut(s, n, *peers):
        rules = [f"meta skgid {s.gid(a)} tcp dport {s.addr[b][-5:]} drop" for p in peers for a, b in ((n, p), (p, n))] or [f"meta skgid {s.gid(n)} drop", f"tcp dport {s.addr[n][-5:]} drop"]
        nft("table ip cut { chain o { type filter hook output priority 0; %s; }\n}" % "; ".join(rules))
    def mend(s): nft("delete table ip cut")
    def parts(s, t): return s.call("Heatsink.DescribePartitions", TableName=t)["Partitions"]
