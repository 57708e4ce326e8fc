"""Retries of transactions and batches keep their first outcome, through either router, though a table is made again with other keys."""
from hs import *
def run():
    c = Cluster(routers=2); pmap(lambda t: c.create(t, budget=5000), ["aaa", "bbb"]); bad = []
    def ask(op, body, id=None, r="r0"):
        for _ in range(10):
            try: out = c.once(op, body, id, r); return "unprocessed" if out.get("UnprocessedItems") else "ok"
            except Err as e:
                last = e
                if e.status == 400: break
                time.sleep(.2)
        return str(last)
    def up(t, k, sk=False): return dict(Update=dict(TableName=t, Key=dict(pk=S(k), **(dict(sk=S(1)) if sk else {})), UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)}, ReturnValuesOnConditionCheckFailure="ALL_OLD"))
    fails = dict(ConditionCheck=dict(TableName="aaa", Key=dict(pk=S("f")), ConditionExpression="attribute_exists(pk)"))
    txs = dict(done=[up("bbb", "d"), up("aaa", "d")], misfit=[up("aaa", "m"), up("bbb", "m", True)], first=[up("bbb", "g", True), up("aaa", "g")], failed=[fails, up("bbb", "f")],
        same=[up("aaa", "s"), up("aaa", "s", True)], wide=[up("bbb", i, True) for i in range(50)] + [up("aaa", i) for i in range(50)])
    def round(r):
        out = {k: ask("TransactWriteItems", dict(TransactItems=v, ClientRequestToken=k, ReturnConsumedCapacity="INDEXES", ReturnItemCollectionMetrics="SIZE"), r=r) for k, v in txs.items()}
        return out
    def batch(k, r): return ask("BatchWriteItem", dict(RequestItems={t: [dict(PutRequest=dict(Item=dict(pk=S(k))))] for t in ("aaa", "bbb")}), k, r)
    first = round("r0"); log(first)
    for sk in (None, True, False):
        if sk is not None: c.drop("bbb"); c.create("bbb", sk=sk, budget=5000)
        k = f"batch{sk}"; answer = batch(k, "r1"); stored = any(i["pk"] == S(k) for i in c.scan("aaa")); log(k, answer, stored)
        if answer == "ok" and not stored or answer.startswith("400") and stored: bad.append(k)
        for r in c.routers:
            for k, v in round(r).items():
                if v != first[k]: log(sk, r, k, v[:250]); bad += [k] * (v[0] != "5")
    counts = [(i["pk"]["S"], i["n"]["N"]) for t in ("aaa", "bbb") for i in c.scan(t) if "n" in i]; log(counts)
    return bad or counts != [("d", "1")] or any("panic" in c.logs(n) for n in c.argv)
main(run)
