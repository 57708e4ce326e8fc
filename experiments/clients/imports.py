"""Imports an export while the command is killed and nodes fail, copies that table to a second cluster, and compares both with the export.

--plant leaves an item out of the export, to show that the check can fail.
"""
import base64, gzip, json, os, random, subprocess, sys
from rig import Cluster, N, S, index, main, make_table
from wire import Faults, Wire


def value(depth=0):
    text = "".join(random.choices("a<&\0\"\\é\u2028\ufffd😀", k=random.randrange(20)))
    if depth < 3 and random.random() < 0.3:
        return random.choice([{"L": [value(depth + 1) for _ in range(random.randrange(4))]}, {"M": {text + "k": value(depth + 1), "S": N(1)}}])
    return random.choice([S(text), N(random.randrange(-10**38 + 1, 10**38)), {"B": base64.b64encode(text.encode()).decode()},
                          {"NULL": True}, {"BOOL": False}, {"SS": [text]}, {"M": {}}])


def differences(cluster, items):
    wire, request, found = Wire(cluster), {"TableName": "players", "ConsistentRead": True}, []
    while True:
        page = wire.insist("Scan", request)[1]
        found += page["Items"]
        request["ExclusiveStartKey"] = page.get("LastEvaluatedKey")
        if not request["ExclusiveStartKey"]:
            texts = [{json.dumps(i, sort_keys=True) for i in side} for side in (found, items)]
            return len(texts[0] ^ texts[1]) + len(found) - len(texts[0])


def run_killed(cluster, *words):
    """Runs the command until it succeeds, and kills each run a little later than the last."""
    for run in range(1, 40):
        try:
            done = subprocess.run([cluster.binary, "import", *words, "--cluster", cluster.file], cwd=cluster.dir, capture_output=True, text=True, timeout=run)
        except subprocess.TimeoutExpired:
            continue
        if done.returncode == 0:
            return print("finished in run", run)
        print(done.stderr[-300:])
    raise RuntimeError("the import never finished")


def case(_):
    items = [{"pk": S("p%d" % min(random.randrange(3000), 2500)), "sk": N(i), "Item": value(), "item": value(), "g": N(i % 500)} for i in range(16000)]
    with Cluster("--nodes", "4", "--controls", "1") as first, Cluster("--nodes", "4", "--controls", "1") as second:
        make_table(first.client(), "players", ("pk", "sk"), {"sk": "N", "g": "N"}, GlobalSecondaryIndexes=[index("by-g", "g")])
        os.mkdir(first.dir + "/export")
        for part in range(3):
            with gzip.open("%s/export/%d.json.gz" % (first.dir, part), "wt") as file:
                file.writelines(json.dumps({"Item": i}) + "\n" for i in items["--plant" in sys.argv:][part::3])
        os.environ.update(HEATSINK_FROM_ACCESS_KEY=first.info["access_key"], HEATSINK_FROM_SECRET_KEY=first.info["secret_key"])
        with Faults(first, [{"TableName": "players"}], 1):
            run_killed(first, "players", "export")
            run_killed(second, "--from", first.routers[0])
        wrong = [differences(first, items), differences(second, items)]
    print("items that differ, after the import and after the copy:", wrong)
    return any(wrong)


main(case)
