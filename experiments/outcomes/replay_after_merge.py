"""A transaction is cancelled by 100 large items in four partitions, each of which it asks for. The partitions merge, and it is retried. The control doesn't merge."""
from deletes_during_backup import *


def case(control):
    with Cluster("--ceiling", "100000") as c:
        c.table("saves", 1, budget=40000)
        c.must("UpdateTable", {"TableName": "saves", "ProvisionedThroughput": {"ReadCapacityUnits": 100, "WriteCapacityUnits": 40000}})
        c.active("saves")
        bounds = [{"TableName": "saves", "AtHash": f"{i << 62:016x}"} for i in (1, 2, 3)]
        for at in bounds:
            c.must("Heatsink.SplitPartition", at)
        fill(c)
        checks = [{"ConditionCheck": {"TableName": "saves", "Key": {"pk": S(f"k{i}")}, "ConditionExpression": "attribute_not_exists(pk)",
                   "ReturnValuesOnConditionCheckFailure": "ALL_OLD"}} for i in range(ITEMS)]

        def outcome(what):
            for _ in range(3):
                a = c.transact(checks, "audit")
                print(what, str(a)[:70], f"{a.took:.1f} s")
                if a.codes:
                    return a.codes
                time.sleep(2)
        first = outcome("first:")
        assert first
        for at in [] if control else bounds:
            c.must("Heatsink.MergePartitions", at)
        time.sleep(3)
        c.get("saves", "none")  # so that the router has the new map
        again = outcome("retry:")
        print(*logged(c, "too large")[:2], sep="\n")
        return again != first


main(case)
