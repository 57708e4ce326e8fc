"""The commands that change something, through a proxy that loses the first answer to each call. Each must succeed, once.

--control loses none.
"""
import json, re
from exports import command, scan, write_export
from rig import Cluster, Proxy, S, main, make_table


def case(control):
    with Cluster("--nodes", "4", "--controls", "1") as cluster:
        db, seen, wrong = cluster.client(), set(), []

        def lose(request, _):
            call = re.search(rb"(?i)x-heatsink-request-id: (\S+)", request)[1]
            return not (control or call in seen or seen.add(call))

        proxy = Proxy(cluster.routers[0], lose)

        def run(*words):
            status, text = command(cluster, *words, "--json", "--endpoints", proxy.address)
            if status != 0:
                wrong.append(text)
            return json.loads(text[text.index("{"):]) if status == 0 else {}

        make_table(db, "players", ProvisionedThroughput={"ReadCapacityUnits": 100, "WriteCapacityUnits": 100})
        run("import", "players", write_export(cluster, "export", [{"pk": S("p%d" % i)} for i in range(300)]))
        told = command(cluster, "keys", "create", "--tables", "*", "--rights", "read", "--endpoints", proxy.address)[1]  # a secret is told only once
        made = [k["AccessKeyId"] for k in run("keys", "list")["AccessKeys"] if k["Rights"] == ["read"]]
        if len(made) != 1 or made[0] not in told:
            wrong.append("keys create left %s" % made)
        run("keys", "revoke", made[0])
        run("split", "players", "--at", "8" + "0" * 15)
        run("merge", "players", "--at", "8" + "0" * 15)
        first, nodes = run("partitions", "players")["Partitions"][0], [n["address"] for n in cluster.members("node")]
        run("move", "players", first["Id"], first["Replicas"][0], next(n for n in nodes if n not in first["Replicas"]))
        run("drain", nodes[0], "--wait")
        run("undrain", nodes[0])
        run("prepare", "players", "--key", "p1", "--for", "1h")
        run("prepare", "players", "--cancel")
        run("rebuild-map", "players")
        saved = run("backup-all")["SetId"]
        db.delete_table(TableName="players")
        run("restore-all", saved)
        run("backup-sets", "delete", saved)
        if len(scan(db, "players")) != 300 or run("backup-sets")["Sets"]:
            wrong.append("items are missing, or a set is left")
        print(wrong)
        return bool(wrong)


main(case)
