import os, sys
from rig.sdk import *


import hashlib, uuid


def case(control):
    """Each token is the MD5 of an order's name, written as a GUID. The control writes it without hyphens."""
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db = cluster.client()
        make_table(db, "orders")
        rejected = []
        for i in range(640):
            order = "order-%d" % i
            token = uuid.UUID(bytes=hashlib.md5(order.encode()).digest())
            kind, answer = attempt(db.transact_write_items, ClientRequestToken=token.hex if control else str(token),
                                   TransactItems=[{"Put": {"TableName": "orders", "Item": {"pk": S(order)}}}])
            if kind != "OK":
                rejected.append((str(token), kind, answer["Error"]["Message"]))
        print(len(rejected), "of 640 new orders were rejected", rejected[:1])
        return bool(rejected)


main(case)
