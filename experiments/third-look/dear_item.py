"""Items gain five local indexes' keys one by one on a small budget. Each way of deleting one must then work, and leave no entry. --plant=keep skips the deletions."""
from look import *


def run():
    c, names = Cluster(), list("abcde")
    indexes = [dict(IndexName="by-" + n, KeySchema=ks("pk", n), Projection=dict(ProjectionType="ALL")) for n in names]
    key = put("ann", 1)["Item"]
    ways = dict(
        batch=lambda t: until(lambda: not c.call("BatchWriteItem", RequestItems={t: [dict(DeleteRequest=dict(Key=key))]}).get("UnprocessedItems"), 40),
        transaction=lambda t: c.call("TransactWriteItems", TransactItems=[dict(Delete=dict(TableName=t, Key=key))]),
        returning=lambda t: c.call("DeleteItem", TableName=t, Key=key, ReturnValues="ALL_OLD", ConditionExpression="attribute_exists(pk)"),
        expiry=lambda t: c.call("UpdateTimeToLive", TableName=t, TimeToLiveSpecification=dict(AttributeName="t", Enabled=True)))

    def stays(t):
        c.create(t, sk=True, budget=400, attrs=names, tags={"heatsink:reshape": "off", "heatsink:partitions": "1"}, LocalSecondaryIndexes=indexes)
        c.call("PutItem", TableName=t, Item=dict(key, t=N(int(time.time())), padding=S("x" * 100_000)))
        for n in names:
            c.call("UpdateItem", _t=60, TableName=t, Key=key, UpdateExpression=f"SET {n} = :v", ExpressionAttributeValues={":v": S(1)})
        c.call("UpdateTable", TableName=t, ProvisionedThroughput=tp(400, 40))
        c.active(t)
        try:
            PLANT or ways[t](t)
            until(lambda: not c.scan(t) and not any(c.scan(t, IndexName="by-" + n) for n in names), 45)
        except (Err, TimeoutError) as e:
            log(t, "left the item:", e)
            return True

    return any(pmap(stays, ways))


main(run)
