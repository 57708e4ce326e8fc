"""Tables, items and keys of every kind that a release can make, and a check that a cluster still has them whole."""
import base64, os, sys
from rig.owners import *
def B(b): return {"B": base64.b64encode(b).decode()}
def nested(depth): return {"M": {"m": {"L": [nested(depth - 2)]}}} if depth > 0 else S("x")
KEYS = dict(S=[S(x) for x in ("a", "a\0", "a\0\0b", "a\1", "é", "\uffff", "\U0010ffff", "\ufffd", " ", "z" * 1024)],
            N=[N(x) for x in ("-" + "9" * 38, "-10", "-1.5", "-1", "-0.001", "0", "0." + "0" * 129 + "1", "0.1", "1", "10", "9" * 38 + "0" * 88)],
            B=[B(x) for x in (b"\0", b"\0\0", b"\0\xff", b"\1", b"\xff", b"\xff\0", b"\xff" * 1024)])
VALUES = [S(""), B(b""), {"NULL": True}, {"BOOL": False}, {"L": []}, {"M": {}}, {"SS": ["", "b"]}, {"NS": ["-1", "2"]}, {"BS": ["", "AA=="]}, nested(28), {"L": [{"NULL": True}] * 3000}, N("-0.5")]
def flags(bin): return ["--private-network"] * ("--private-network" in subprocess.run([bin, "router", "--help"], capture_output=True, text=True).stdout)
def modern(bin): return "backup-all" in subprocess.run([bin, "--help"], capture_output=True, text=True).stdout
def bulk(n, size=4000): return [dict(pk=S(i // 3), sk=S(i), g=S(i % 97), v=S(os.urandom(size // 2).hex())) for i in range(n)]
def settings(c, t):
    d = c.desc(t); return dict(keys=d["KeySchema"], billing=d["BillingModeSummary"]["BillingMode"], budget=[d["ProvisionedThroughput"][k + "CapacityUnits"] for k in ("Read", "Write")],
        limits=d.get("OnDemandThroughput", {}).get("MaxReadRequestUnits") == 4321, protected=d.get("DeletionProtectionEnabled"), tags=canon(c.call("ListTagsOfResource", ResourceArn=d["TableArn"])["Tags"]),
        expiry=c.call("DescribeTimeToLive", TableName=t)["TimeToLiveDescription"].get("AttributeName"), indexes=sorted(x["IndexName"] for k in ("Local", "Global") for x in d.get(k + "SecondaryIndexes", [])))
def differs(c, t, want, index=None):
    """Compares a scan, and a sample of reads and queries, which find an item by its key's hash."""
    got = c.scan(t)[PLANT == "loss":]; schema = [k["AttributeName"] for k in c.desc(t)["KeySchema"]]
    if canon(got) != canon(want): return [(t, "items", len(got), len(want), [x[:150] for x in set(canon(got)) ^ set(canon(want))][:3])]
    for x in random.sample(want, min(25, len(want))):
        if c.call("GetItem", TableName=t, Key={k: x[k] for k in schema}, ConsistentRead=True).get("Item") != x: return [(t, "get", str(x)[:100])]
        if len(schema) > 1 and c.call("Query", TableName=t, KeyConditionExpression="pk = :p", ExpressionAttributeValues={":p": x["pk"]}, ConsistentRead=True)["Items"] != [y for y in want if y["pk"] == x["pk"]]: return [(t, "query", str(x)[:100])]
    try: index and until(lambda: canon(c.scan(t, IndexName=index))[PLANT == "index":] == canon({k: x[k] for k in ("pk", "sk", "g")} for x in want if "S" in x.get("g", {})), 40)
    except TimeoutError: return [(t, "index", index)]
    return []
def add_index(c, t, name): c.call("UpdateTable", TableName=t, AttributeDefinitions=[dict(AttributeName="g", AttributeType="S")], GlobalSecondaryIndexUpdates=[dict(Create=gsi(name, "g", budget=4000, projection="KEYS_ONLY"))])
class Estate:
    def __init__(s, c):
        s.c, far = c, N(int(time.time()) + 99999)
        for p, k in ("SN", "NB", "BS"):
            c.call("CreateTable", TableName=(t := f"keys.{p}{k}"), KeySchema=ks("pk", "sk"), AttributeDefinitions=[dict(AttributeName=a, AttributeType=y) for a, y in (("pk", p), ("sk", k))], ProvisionedThroughput=tp(3000, 3001)); c.active(t)
            c.fill(t, [dict(pk=a, sk=b, v=VALUES[(i + j) % len(VALUES)]) for i, a in enumerate(KEYS[p]) for j, b in enumerate(KEYS[k])])
        c.create("...", budget=0, OnDemandThroughput=dict(MaxReadRequestUnits=4321, MaxWriteRequestUnits=1234), DeletionProtectionEnabled=True, tags={f"k{i}": "é" * i for i in range(50)})
        c.fill("...", [dict(pk=S(i), v=S("x" * 409000)) for i in range(3)])
        c.create("x" * 255, budget=1, tags={"heatsink:partitions": "3", "heatsink:reshape": "off", "heatsink:share-reads": "on"})
        c.create("ttl", budget=0); c.call("UpdateTimeToLive", TableName="ttl", TimeToLiveSpecification=dict(AttributeName="t", Enabled=True))
        c.fill("ttl", [dict(pk=S(i), t=[far, N(5), S(1), N(int(time.time()) * 1000), N(-1)][i % 5]) for i in range(50)])
        s.items = {t: c.scan(t) for t in c.call("ListTables")["TableNames"] if t[0] in "k.x" or t == "ttl"}; s.settings = {t: settings(c, t) for t in s.items}; s.backups = dict(zip(s.items, pmap(c.backup, s.items)))
        s.live, s.revoked = ([k["AccessKeyId"], k["SecretAccessKey"]] for k in (s.key(), s.key())); c.call("Heatsink.RevokeAccessKey", AccessKeyId=s.revoked[0])
    def key(s): k = s.c.call("Heatsink.CreateAccessKey", Tables=["ttl"], Rights=["read"]); return k | k["AccessKey"]
    def check_tables(s, c): return [b for t in s.items for b in differs(c, t, s.items[t])] + [(t, settings(c, t), s.settings[t]) for t in s.items if settings(c, t) != s.settings[t] or PLANT == "setting"]
    def check(s):
        c = s.c; bad = s.check_tables(c); served = lambda key, t: outcome(c, "Scan", _key=key, TableName=t).startswith("200")
        if [served(s.live, "ttl"), served(s.live, "..."), served(s.revoked, "ttl")] != [True, False, PLANT == "key"]: bad.append("access keys")
        def restore(t):
            name = uuid.uuid4().hex; c.call("RestoreTableFromBackup", BackupArn=s.backups[t], TargetTableName=name); c.active(name)
            found = differs(c, name, s.items[t]) if s.items[t] else []; c.drop(name); return found
        return bad + sum(pmap(restore, s.items), [])
class Small(Site):
    """Each node has a disk of its own, of 260 MiB."""
    def node(s, i, zone=None):
        os.mkdir(d := f"{s.dir}/n{i}"); subprocess.run(["mount", "-t", "tmpfs", "-o", "size=260m", "tmpfs", d], check=True); super().node(i, zone)
    def close(s):
        for n in s.named("n"): subprocess.run(["umount", "-l", f"{s.dir}/{n}"])
        super().close()
    def take_the_last_byte(s):
        for n in s.named("n"): subprocess.run(["dd", "if=/dev/zero", f"of={s.dir}/{n}/foreign", "bs=64k"], capture_output=True)
