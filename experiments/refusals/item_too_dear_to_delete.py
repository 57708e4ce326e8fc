"""H128: an item of 150 KB gains five local indexes' keys one by one, on a write budget of 50, and is then deleted.
--control: the budget is 400. --busy: it is 400, and other keys get 20 reads a second throughout."""
from attempts import *


def run():
    c, busy, names = Cluster(), "--busy" in sys.argv, list("abcde")
    c.create("scores", sk=True, budget=400 if CONTROL or busy else 50, attrs=names, tags={"heatsink:reshape": "off", "heatsink:partitions": "1"},
             LocalSecondaryIndexes=[dict(IndexName="by-" + n, KeySchema=ks("pk", n), Projection=dict(ProjectionType="INCLUDE", NonKeyAttributes=["padding"])) for n in names])

    def read():
        while busy:
            send(c, sign("GetItem", dict(TableName="scores", Key=put(new_id(), 1)["Item"]), {}))
            time.sleep(0.05)
    threading.Thread(target=read, daemon=True).start()
    key = put("ann", 1)["Item"]
    c.call("PutItem", TableName="scores", Item=dict(key, padding=S("x" * 150_000)))
    for n in names:
        c.call("UpdateItem", TableName="scores", Key=key, UpdateExpression=f"SET {n} = :v", ExpressionAttributeValues={":v": S(1)})
    end = time.time() + 30
    while (a := send(c, sign("DeleteItem", dict(TableName="scores", Key=key, ReturnConsumedCapacity="TOTAL"), sdk(new_id())))).kind != "OK" and time.time() < end:
        time.sleep(1)
    log(a)
    return a.kind != "OK"


main(run)
