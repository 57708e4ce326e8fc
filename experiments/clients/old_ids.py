"""Repeats writes under their IDs for half an hour, from clients whose clocks are almost 15 minutes wrong.

No write may apply twice within 10 minutes, a UUIDv7 never may, and no new write may be rejected.
It takes 31 minutes, or $SECONDS_TO_RUN. --plant changes the ID of each repeat, to show that the check can fail.
"""
import collections, os, random, sys, time, uuid
from rig import Cluster, N, S, main, make_table
from wire import Faults, Wire


def uuid7(skew):
    return str(uuid.UUID(int=int((time.time() + skew) * 1000) << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62 | random.getrandbits(62)))


def case(_):
    seen, wrong, writes = collections.Counter(), 0, []
    with Cluster("--nodes", "4", "--controls", "1") as cluster:
        wire = Wire(cluster)
        skews = {"right": [0], "slow": [0, -840], "fast": [0, 240], "mixed": [0, -840, 840]}
        for table in skews:
            make_table(cluster.client(), table)

        def add(table, key, request_id, skew):
            return wire.insist("UpdateItem", {
                "TableName": table, "Key": {"pk": S(key)}, "UpdateExpression": "ADD n :one",
                "ExpressionAttributeValues": {":one": N(1)}, "ReturnValues": "ALL_NEW"}, {"x-heatsink-request-id": request_id}, skew)

        start = time.time()
        with Faults(cluster, [{"TableName": t} for t in skews], 15):
            while (now := time.time() - start) < int(os.environ.get("SECONDS_TO_RUN", 1860)):
                # The silence is meant to have the first IDs forgotten early.
                if new := not writes or (now < 40 or now > 780) and random.random() < 0.3:
                    table = random.choice(list(skews))
                    skew = random.choice(skews[table] if now < 40 else [0, -880, 240, 880])
                    dated = skew < 300 and random.random() < 0.7
                    writes.append((now, dated, table, "k%d" % len(writes), uuid7(skew) if dated else str(uuid.uuid4()), skew))
                born, dated, table, key, request_id, skew = writes[-1] if new else random.choice(random.choice([writes, writes[:100]]))
                if not dated and now - born > 590:
                    continue
                kind, answer = add(table, key, uuid7(0) if "--plant" in sys.argv else request_id, skew)
                seen["new" if new else "repeat", kind] += 1
                if not (answer["Attributes"]["n"] == N(1) if kind == "OK" else kind == "ValidationException" and now - born > 600):
                    wrong += 1
                    print("at %d s, of %d s:" % (now, born), table, key, skew, answer, flush=True)
                time.sleep(0.1)
    print(dict(seen))
    return wrong > 0


main(case)
