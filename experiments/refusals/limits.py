"""A key with --max-budget makes, changes and deletes tables and indexes from six threads. Whenever all is ACTIVE, it must be within its limit."""
from attempts import *

LIMIT = 400


def run():
    c = Cluster()
    made = json.loads(c.cli("keys", "create", "--tables", "guest.*", "--rights", "read,write,admin", "--max-budget", str(LIMIT), "--json")[1])["AccessKey"]
    budget = lambda: dict(ProvisionedThroughput=tp(random.choice([1, 1, 100]), random.choice([1, 2, 100, 200])))
    attributes = lambda *names: dict(AttributeDefinitions=[dict(AttributeName=n, AttributeType="S") for n in names])
    seen, most = collections.Counter(), 0

    def change(_):
        name = dict(IndexName=random.choice(["by-g", "by-h"]))
        op, more = random.choice([
            ("CreateTable", dict(KeySchema=ks("pk"), **attributes("pk"), **budget())), ("UpdateTable", budget()), ("UpdateTable", budget()),
            ("UpdateTable", dict(GlobalSecondaryIndexUpdates=[dict(Create=dict(KeySchema=ks("g"), Projection=dict(ProjectionType="ALL"), **name, **budget()))], **attributes("pk", "g"), **budget())),
            ("UpdateTable", dict(GlobalSecondaryIndexUpdates=[dict(Update=dict(**name, **budget()))], **budget())),
            ("UpdateTable", dict(GlobalSecondaryIndexUpdates=[dict(Update=dict(**name, **budget()))])),
            random.choice([("DeleteTable", {}), ("UpdateTable", dict(BillingMode="PAY_PER_REQUEST")), ("UpdateTable", dict(GlobalSecondaryIndexUpdates=[dict(Delete=name)], **budget()))])])
        try:
            c.once(op, dict(TableName=random.choice(["guest.a", "guest.b"]), **more), key=(made["AccessKeyId"], made["SecretAccessKey"]))
            seen["OK"] += 1
        except Err as e:
            seen[e.type] += 1
        time.sleep(random.random() * 0.2)

    def total():
        parts = [p for t in map(c.desc, c.call("ListTables")["TableNames"]) for p in [t, *t.get("GlobalSecondaryIndexes", [])]]
        return all(p.get("TableStatus", p.get("IndexStatus")) == "ACTIVE" for p in parts) and [sum(p["ProvisionedThroughput"][k] for p in parts for k in tp(1))]
    while time.time() < T0 + 60:
        pmap(change, range(60), 6)
        most = max(most, *until(total))
    log("at most", most, "units;", dict(seen), c.logs("r0").count("audit=attempt"), "attempts audited")
    return most > LIMIT or made["SecretAccessKey"] in c.logs("r0") or c.logs("r0").count("audit=attempt") < seen["OK"]


main(run)
