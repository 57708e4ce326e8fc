"""Copies tables of each kind of billing while the command is killed again and again. Each must end with its source's budgets (P97).

--plant changes one afterwards.
"""
import os, random, sys
from exports import command
from rig import Cluster, S, await_active, index, main, make_table

SMALL = ("--nodes", "3", "--controls", "1", "--routers", "1")
PROVISIONED = {"ProvisionedThroughput": {"ReadCapacityUnits": 1500, "WriteCapacityUnits": 1400}}
WRITES, READS = ({"OnDemandThroughput": {"Max%sRequestUnits" % kind: 1300}} for kind in ("Write", "Read"))
TABLES = {"provisioned": (PROVISIONED, PROVISIONED), "unlimited": ({}, {}), "writes": (WRITES, {}), "reads": (READS, {}), "index-writes": ({}, WRITES), "index-reads": (WRITES, READS)}


def budgets(db, name):
    table = await_active(db, name)
    return [{kind + unit: n for kind in ("Provisioned", "OnDemand", "Warm") for unit, n in part.get(kind + "Throughput", {}).items() if "Units" in unit and n > 0}
            for part in (table, *table["GlobalSecondaryIndexes"])]


def case(_):
    dice = random.Random(os.environ.get("SEED", "1"))
    with Cluster(*SMALL) as source, Cluster(*SMALL) as cluster:
        there, here = source.client(), cluster.client()
        for name, (own, indexs) in TABLES.items():
            make_table(there, name, types={"guild": "S"}, GlobalSecondaryIndexes=[{**index("by-guild", "guild"), **indexs}], **own)
            for i in range(60):
                there.put_item(TableName=name, Item={"pk": S("p%d" % i), "guild": S("g%d" % i), "bag": S("x" * 20000)})
        os.environ.update(HEATSINK_FROM_ACCESS_KEY=source.info["access_key"], HEATSINK_FROM_SECRET_KEY=source.info["secret_key"])
        for run in range(60):
            status = command(cluster, "import", "--from", source.routers[0], "--copy-budget", "5000", patience=dice.uniform(0.1, 1.5))[0]
            if status is not None:
                break
        if "--plant" in sys.argv:
            here.update_table(TableName="unlimited", **WRITES)
        wrong = [(name, got, want) for name in TABLES if status == 0 and (got := budgets(here, name)) != (want := budgets(there, name))]
        print("  after %d kills these are wrong:" % run, *wrong, sep="\n  ")
        return status != 0 or bool(wrong)


main(case)
