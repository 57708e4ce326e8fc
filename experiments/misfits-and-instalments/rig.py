"""Adds a few requests to the rig of experiments/refusals."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../refusals"))
from attempts import *

WHOLE = {"heatsink:partitions": "1", "heatsink:reshape": "off"}
ARGS = [a for a in sys.argv[1:] if not a.startswith("--")]
EARLIER = os.environ.get("HEATSINK_EARLIER")  # release 0.3
count = lambda kinds: dict(collections.Counter(kinds))


def put_item(c, table, item, headers=None, router="r0"):
    return send(c, sign("PutItem", dict(TableName=table, Item=item), headers or sdk(new_id())), router)


def transact(c, token, items, router="r0"):
    actions = [dict(Put=dict(TableName=t, Item=i)) for t, i in items]
    return send(c, sign("TransactWriteItems", dict(ClientRequestToken=token, TransactItems=actions), sdk(new_id())), router)


def paced(rate, seconds, f, threads=16):
    """Calls f so many times a second, and returns its results."""
    began = time.time()

    def one(i):
        time.sleep(max(0, began + i / rate - time.time()))
        return f()
    return pmap(one, range(int(rate * seconds)), threads)


def hosts(c, table):
    replicas = c.call("Heatsink.DescribePartitions", TableName=table)["Partitions"][0]["Replicas"]
    return {n for n in c.addr if c.addr[n] in replicas}


def tables_apart(c):
    """Returns two tables that share no node. A transaction on both locks its item in the first, and is decided in the second."""
    names = [f"table{i}" for i in range(4)]
    pmap(lambda t: c.create(t, budget=4000, tags=WHOLE), names)
    names.sort(key=lambda t: c.call("Heatsink.DescribeHeat", TableName=t)["TableId"])  # DescribeTable gives only a hash of the ID
    time.sleep(3)
    return next((a, b) for i, a in enumerate(names) for b in names[i + 1:] if not hosts(c, a) & hosts(c, b))


def transfer_until(c, tables, end, confirmed, pause=0):
    def client(_):
        while time.time() < end:
            if transact(c, pk := new_id(), [(t, dict(pk=S(pk))) for t in tables]).kind == "OK":
                confirmed.add(pk)
            time.sleep(2 * pause * random.random())
    pmap(client, range(16))
