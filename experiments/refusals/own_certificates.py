"""Gives running nodes their own certificates, rotates twice under writes, refills a node, and then checks every write.
--mixed-up: at `begin`, every node is sent the first one's folder, as by an rsync that isn't edited for each host."""
from attempts import *
import re


def run():
    c, mixed_up = Cluster(4, 3, 2), "--mixed-up" in sys.argv
    nodes, written, failed, done = [n for n in c.argv if n[0] == "n"], set(), [], threading.Event()

    def export(n, *more):
        status, out = c.cli("secrets", "export", "--secrets", "secrets", c.argv[n][0], "s-" + n, *more)
        assert status == 0, out
    c.create("scores", sk=True, budget=1500, attrs=["g"],
             GlobalSecondaryIndexes=[dict(IndexName="by-g", KeySchema=ks("g"), Projection=dict(ProjectionType="ALL"), ProvisionedThroughput=tp(1500))])
    for n in c.argv:
        export(n), c.stop(n)
        c.argv[n][2] = f"{c.dir}/s-{n}"
        c.start(n), c.ready(n)
    c.check()

    def write(router):
        while not done.wait(0.02):
            ids = new_id(), new_id()
            actions = [dict(Put=dict(TableName="scores", Item=dict(pk=S(id), sk=S(id), g=S(id)))) for id in ids]
            a = send(c, sign("TransactWriteItems", dict(TransactItems=actions), own(new_id())), router)
            written.update(ids) if a.kind == "OK" else failed.append(a.kind)
    writers = [threading.Thread(target=write, args=[r], daemon=True) for r in c.routers]
    for w in writers:
        w.start()
    for n in nodes:
        export(n, "--advertise", c.addr[n])
    time.sleep(6)
    for revision, step in enumerate(["begin", "switch", "finish"] * (1 if mixed_up else 2), 2):
        assert c.cli("secrets", "rotate", "--secrets", "secrets", step)[0] == 0
        for n in c.argv:
            export(n, *["--advertise", c.addr["n0"]] * (mixed_up and n in nodes))
        for n in c.argv:
            until(lambda: re.search(rf"^heatsink_secrets_revision\S* {revision}$", c.get(n, "/metrics")[1], re.M) or mixed_up and "another node's" in c.logs(n) and n in nodes, 60, n)
        log(step, len(written), "written; failed:", dict(collections.Counter(failed)))
        if mixed_up:
            time.sleep(8)
            log(c.cli("status", "--check")[0], dict(collections.Counter(failed)), c.get("n1", "/readyz"))
            if failed or f"heatsink_secrets_revision {revision}" not in c.get("n1", "/metrics")[1]:
                return failed
    c.check(), c.stop("n1"), shutil.rmtree(c.dir + "/n1"), c.start("n1"), c.check()
    assert c.cli("backup-all")[0] == 0
    done.set()
    for w in writers:
        w.join()
    time.sleep(2)
    lost, unindexed = written - stored(c), written - {i["sk"]["S"] for i in c.scan("scores", IndexName="by-g")}
    log(len(written), "written,", len(lost), "lost,", len(unindexed), "not indexed; failed:", dict(collections.Counter(failed)))
    return lost or unindexed or failed or any("another's name" in c.logs(n) for n in c.argv)


main(run)
