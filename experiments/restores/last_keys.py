"""Pages through random Queries in both directions, with keys that are prefixes of each other or at the ends of their range. Each must give just the items of a model."""
from rig import *
import base64, decimal, random
KEYS = dict(B=[bytes(x) for x in ([0], [0, 0], [0, 0, 0], [0, 1], [0, 255], [1], [1, 0], [254], [254, 255], [255], [255, 0], [255, 255], [255] * 1024, [0] * 1024)],
            S=["\0", "\0\0", "a", "a\0", "a\0\0", "a\1", "aa", "b", "\uffff", "\U0010ffff", "\U0010ffff\U0010ffff", "z" * 1024],
            N=[decimal.Decimal(x) for x in ("-9.9e125", "-100", "-1.01", "-1", "-1e-130", "0", "1e-130", "1", "1.0001", "1.01", "100", "9.9e125")])
TESTS = {"sk = :a": lambda k, a, b: k == a, "sk < :a": lambda k, a, b: k < a, "sk <= :a": lambda k, a, b: k <= a, "sk > :a": lambda k, a, b: k > a, "sk >= :a": lambda k, a, b: k >= a,
         "sk BETWEEN :a AND :b": lambda k, a, b: a <= k <= b, "begins_with(sk, :a)": lambda k, a, b: k.startswith(a), "": lambda k, a, b: True}
def value(type, k): return {type: base64.b64encode(k).decode() if type == "B" else str(k)}
def check(c, type, size):
    t, keys, pks, r, wrong = f"keys{type}{size}", sorted(KEYS[type]), [value("B", b) for b in (b"\0", b"\xff", b"\xff\xff")], random.Random(size), []
    c.call("CreateTable", TableName=t, KeySchema=ks("pk", "sk"), AttributeDefinitions=[dict(AttributeName="pk", AttributeType="B"), dict(AttributeName="sk", AttributeType=type)], ProvisionedThroughput=tp(20000)); c.active(t)
    for pk in pks: c.fill(t, [dict(pk=pk, sk=value(type, k), i=N(i), v=S("x" * size)) for i, k in enumerate(keys)])
    for _ in range(150 if size > 1 else 2000):
        test, (a, b), forward = r.choice([x for x in TESTS if type != "N" or "begins" not in x]), sorted(r.choices(keys, k=2)), r.random() < .5
        values = {":p": r.choice(pks), **{n: value(type, k) for n, k in ((":a", a), (":b", b)) if n in test}}
        q, got = dict(TableName=t, KeyConditionExpression="pk = :p" + (test and " AND " + test), ExpressionAttributeValues=values, ScanIndexForward=forward, ProjectionExpression="i", ConsistentRead=True), []
        if limit := r.randrange(4): q["Limit"] = limit
        while True:
            page = c.call("Query", **q); got += [int(i["i"]["N"]) for i in page["Items"]]
            if "LastEvaluatedKey" not in page: break
            q["ExclusiveStartKey"] = page["LastEvaluatedKey"]
        if got != [i for i, k in enumerate(keys) if TESTS[test](k, a, b)][::1 if forward else -1] or test == "sk = :a" and "ExclusiveStartKey" in q: wrong.append((test, str(a)[:20], str(b)[:20], forward, limit, got))
    log(t, len(wrong), "wrong", wrong[:3]); return wrong
def run():
    c = Cluster(cflags=["--ceiling", "20000"]); return any(pmap(lambda x: check(c, *x), [(t, n) for t in KEYS for n in (1, 300000)]))
main(run)
