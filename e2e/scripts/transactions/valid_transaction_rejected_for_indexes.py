"""A transaction of 100 puts of 30 KB, in a table with five global INCLUDE indexes. --control gives each item its own partition key."""
import itertools, os, string, sys
from rig.access import *

def test(control):
    with Cluster(ceiling=10000) as c:
        a = c.admin
        indexes = [{**gsi(f"idx{i}", "g", budget=5000), "Projection": {"ProjectionType": "INCLUDE", "NonKeyAttributes": ["v"]}} for i in range(5)]
        a.table("inc", sort="N", budget=10000, attrs={"g": "S"}, GlobalSecondaryIndexes=indexes)
        time.sleep(2)
        items = [{"pk": S(f"k{i}" if control else "a"), "sk": N(i), "g": S(f"g{i}"), "o": N(1), "v": S("x" * 30000)} for i in range(100)]
        r = a("TransactWriteItems", TransactItems=[{"Put": {"TableName": "inc", "Item": it}} for it in items])
        print(r)
        return r.kind == "ValidationException"
main(test)
