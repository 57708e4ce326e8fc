"""Copies tables of each kind of billing while the command is killed again and again. Each must end with its source's budgets (P97).

--plant changes one afterwards.
"""
import json, os, random, sys
from exports import command
from rig import Cluster, S, await_active, index, key_schema, main

SMALL = ("--nodes", "3", "--controls", "1", "--routers", "1")
PROVISIONED = {"ProvisionedThroughput": {"ReadCapacityUnits": 1500, "WriteCapacityUnits": 1400}}
WRITES, READS = ({"OnDemandThroughput": {"Max%sRequestUnits" % kind: 1300}} for kind in ("Write", "Read"))
TABLES = {"provisioned": (PROVISIONED, PROVISIONED), "unlimited": ({}, {}), "writes": (WRITES, {}), "reads": (READS, {}), "index-writes": ({}, WRITES), "index-reads": (WRITES, READS)}


def call(db, operation, **request):
    """Passes JSON both ways as it is, since an old boto3 knows no OnDemandThroughput."""
    answers = []
    db.meta.events.register("before-call", lambda params, **_: params.update(body=json.dumps(request).encode()))
    db.meta.events.register("after-call", lambda http_response, **_: answers.append(json.loads(http_response.content)))
    getattr(db, operation)()
    return answers[0]


def budgets(db, name):
    table = call(db, "describe_table", TableName=name)["Table"]
    return [{kind + unit: n for kind in ("Provisioned", "OnDemand", "Warm") for unit, n in part.get(kind + "Throughput", {}).items() if "Units" in unit and n > 0}
            for part in (table, *table["GlobalSecondaryIndexes"])]


def case(_):
    dice = random.Random(os.environ.get("SEED", "1"))
    with Cluster(*SMALL) as source, Cluster(*SMALL) as cluster:
        there, fresh = source.client(), lambda of: of.client(parameter_validation=False)
        for name, (own, of_index) in TABLES.items():
            call(fresh(source), "create_table", TableName=name, KeySchema=key_schema("pk"), BillingMode="PROVISIONED" if own is PROVISIONED else "PAY_PER_REQUEST",
                 AttributeDefinitions=[{"AttributeName": n, "AttributeType": "S"} for n in ("pk", "guild")], GlobalSecondaryIndexes=[{**index("by-guild", "guild"), **of_index}], **own)
            await_active(there, name)
            for i in range(60):
                there.put_item(TableName=name, Item={"pk": S("p%d" % i), "guild": S("g%d" % i), "bag": S("x" * 20000)})
        os.environ.update(HEATSINK_FROM_ACCESS_KEY=source.info["access_key"], HEATSINK_FROM_SECRET_KEY=source.info["secret_key"])
        for run in range(16):
            status = command(cluster, "import", "--from", source.routers[0], "--copy-budget", "5000", patience=dice.uniform(0.3, 3) if run < 15 else 90)[0]
            if status is not None:
                break
        if "--plant" in sys.argv:
            call(fresh(cluster), "update_table", TableName="unlimited", **WRITES)
        wrong = [(name, got, want) for name in TABLES if status == 0 and (got := budgets(fresh(cluster), name)) != (want := budgets(fresh(source), name))]
        print("  after %d kills these are wrong:" % run, *wrong, sep="\n  ")
        return status != 0 or bool(wrong)


main(case)
