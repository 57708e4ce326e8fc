"""One transaction deletes large items of one key while their table is being backed up. With --control there is no backup."""
from rig import *
CEILING, COUNT = int(os.environ.get("CEILING", 30000)), int(os.environ.get("COUNT", 86))
def run():
    c = Cluster(3, cflags=["--ceiling", str(CEILING)], nflags=["--backup-rate", "4"])
    c.create("big", True, 0, tags={"heatsink:partitions": "1", "heatsink:reshape": "off"}, OnDemandThroughput=dict(MaxReadRequestUnits=1000, MaxWriteRequestUnits=100000)); c.create("other", tags={"heatsink:partitions": "6"})
    key = lambda i: dict(pk=S("p"), sk=S(i))
    def grow(i):  # 400,000 empty strings count as 400 KB, and are stored in twice that
        c.call("PutItem", TableName="big", Item=dict(key(i), v={"L": [S("")] * 25000}))
        for _ in range(4): c.call("UpdateItem", TableName="big", Key=key(i), UpdateExpression="SET v = list_append(v, v)")
    pmap(grow, range(COUNT), 2)
    log("filled")
    if not CONTROL: arn = c.backup("big", False); time.sleep(1)
    def attempt(op, **body):
        try: c.once(op, body); return "ok"
        except Err as e: return str(e)[:150]
    for _ in range(3):
        answer = attempt("TransactWriteItems", ClientRequestToken="t", TransactItems=[dict(Delete=dict(TableName="big", Key=key(i))) for i in range(COUNT)]); log("transaction:", answer)
        if answer == "ok": break
    def probe(times):
        for _ in range(times):
            answers = pmap(lambda a: attempt("PutItem", TableName=a[0], Item=dict(pk=S(a[1]), sk=S(0))), [("big", "q")] + [("other", i) for i in range(12)])
            log("a small write:", answers[0], "| another table:", answers[1:].count("ok"), "of 12")
            if answers[0] == "ok": return False
            time.sleep(2)
        return True
    stuck = probe(int(os.environ.get("PROBES", 8)))
    if stuck:
        log(c.cli("status")[1], c.call("Heatsink.DescribePartitions", TableName="big"), "" if CONTROL else c.bstate(arn)["BackupStatus"])
        log("a strong read:", attempt("GetItem", TableName="big", Key=dict(pk=S("q"), sk=S(0)), ConsistentRead=True))
        for n in ("n0", "n1", "n2"): log(n, c.p[n].poll(), c.logs(n)[-600:])
    return stuck
main(run)
