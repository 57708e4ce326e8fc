"""A strong page of 1 MB takes longer than one attempt, since other keys use most of its partition's ceiling. boto3 must still get it. See K20."""
import threading, time
from rig.sdk import Cluster, N, S, attempt, main, make_table


def case(_):
    with Cluster("--nodes", "3", "--controls", "1", "--ceiling", "100") as cluster:
        db, done = cluster.client(retries={"mode": "standard", "total_max_attempts": 5}), threading.Event()
        make_table(db, "bags", ("pk", "sk"), {"sk": "N"}, {"partitions": 1, "reshape": "off"})
        for n in range(50):
            db.put_item(TableName="bags", Item={"pk": S(f"bag{n}"), "sk": N(0), "pad": S("x" * 20_000)})
            time.sleep(0.2)

        def visit(other, n):
            while not done.wait(0.06):
                attempt(other.get_item, TableName="bags", Key={"pk": S(f"player{(n := n + 4)}"), "sk": N(0)})
        visitors = [threading.Thread(target=visit, args=(cluster.client(), n)) for n in range(4)]
        for v in visitors:
            v.start()
        began = time.time()
        kind, page = attempt(db.scan, TableName="bags", ConsistentRead=True)
        print(kind, f"after {time.time() - began:.1f} s and", page["ResponseMetadata"]["RetryAttempts"] + 1, "attempts")
        done.set()
        for v in visitors:
            v.join()
        return kind != "OK"


main(case)
