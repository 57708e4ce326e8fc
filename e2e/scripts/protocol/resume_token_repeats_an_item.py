"""K22: boto's paginator stops inside a page, an item is added before that place, and it resumes from its token. --control adds none."""
from rig.sdk import Cluster, N, S, main, make_table


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db, sent = cluster.client(), []
        make_table(db, "bags", ("pk", "sk"), {"sk": "N"})
        put = lambda n: db.put_item(TableName="bags", Item={"pk": S("ada"), "sk": N(n)})
        for n in range(4):
            put(n)
        db.meta.events.register("before-send.dynamodb.Scan", lambda request, **_: sent.append(request.body))
        read = lambda **config: db.get_paginator("scan").paginate(TableName="bags", ConsistentRead=True, PaginationConfig=config).build_full_result()
        first = read(MaxItems=2)
        control or put(-1)
        got = [item["sk"]["N"] for item in first["Items"] + read(StartingToken=first["NextToken"])["Items"]]
        print("read", got, "with the requests", sent)
        return len(got) != len(set(got))


main(case)
