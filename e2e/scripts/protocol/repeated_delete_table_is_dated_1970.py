"""A DeleteTable that is repeated under its ID, once the table is gone, describes a table of 1970 that has no keys.

--control repeats it while the nodes are paused, so that the table is still there.
"""
import os, signal, time
from rig.sdk import Cluster, main, make_table


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db, answers, paused = cluster.client(), [], cluster.members("node") * control
        make_table(db, "players")
        db.meta.events.register("before-call.dynamodb", lambda params, **_: params["headers"].update({"X-Heatsink-Request-Id": "once"}))
        for node in paused:
            os.kill(node["pid"], signal.SIGSTOP)
        try:
            for _ in range(2):
                table = db.delete_table(TableName="players")["TableDescription"]
                answers.append((str(table["CreationDateTime"]), table.get("KeySchema")))
                time.sleep(2)
        finally:
            for node in paused:
                os.kill(node["pid"], signal.SIGCONT)
    print(*answers, sep="\n")
    return answers[0] != answers[1]


main(case)
