"""Large items under every mix of budgets, indexes, tags and announcements, on idle tables with no faults.

Each call must be served within a minute of retries, or be told that it is too large. If it is told the least budget that would serve it,
that budget must. SEED and TABLES choose the mixes.
"""
import os, random, re, time, uuid
from concurrent.futures import ThreadPoolExecutor
from rig import Cluster, N, S, await_active, index, main, make_table
from wire import Wire

PATIENCE = 60


def throughput(read, write): return {"ReadCapacityUnits": read, "WriteCapacityUnits": write}


def persist(wire, call, request):
    """Retries as an SDK does. Returns the last answer, whose type is None if it is still a passing refusal."""
    call_id, deadline, answer = str(uuid.uuid4()), time.time() + PATIENCE, None
    for attempt in range(1, 1000):
        kind, answer = wire.once(call, request, {"amz-sdk-invocation-id": call_id, "amz-sdk-request": "attempt=%d; max=999" % attempt})
        if kind not in Wire.RETRYABLE or answer.get("message", "").startswith("This item is too large"):
            return kind, answer
        if time.time() > deadline:
            break
        time.sleep(random.uniform(0, min(0.1 * 2 ** attempt, 4)))
    return None, answer


def calls(table, mix):
    """Yields each with its request."""
    keys = [{"pk": S("a" if mix["one key"] else "a%d" % i), "sk": N(i)} for i in range(mix["items"])]
    items = [{**key, "rank": N(1), "guild": S("g"), "pad": S("x" * mix["size"] * 1000)} for key in keys]
    add = {"UpdateExpression": "ADD #r :one", "ExpressionAttributeNames": {"#r": "rank"}, "ExpressionAttributeValues": {":one": N(1)}}
    of = lambda name, value: {"KeyConditionExpression": name + " = :k", "ExpressionAttributeValues": {":k": value}}
    on = {"TableName": table}
    yield "PutItem", {**on, "Item": items[0]}
    yield "BatchWriteItem", {"RequestItems": {table: [{"PutRequest": {"Item": i}} for i in items]}}
    rest = [("GetItem", {**on, "Key": keys[0], "ConsistentRead": True}),
            ("UpdateItem", {**on, "Key": keys[0], **add, "ReturnValues": "ALL_NEW"}),
            ("Query", {**on, **of("pk", keys[0]["pk"]), "ConsistentRead": True}),
            ("Scan", on),
            ("BatchGetItem", {"RequestItems": {table: {"Keys": keys}}}),
            ("TransactGetItems", {"TransactItems": [{"Get": {**on, "Key": k}} for k in keys]}),
            ("TransactWriteItems", {"TransactItems": [{"Update": {**on, "Key": k, **add}} for k in keys], "ClientRequestToken": str(uuid.uuid4())})]
    if mix["local"]:
        rest.append(("Query", {**on, "IndexName": "local", "Select": "ALL_ATTRIBUTES", **of("pk", keys[0]["pk"])}))
    if mix["global"]:
        rest.append(("Query", {**on, "IndexName": "global", **of("guild", S("g"))}))
    yield from mix["random"].sample(rest, len(rest))
    yield "DeleteItem", {**on, "Key": keys[0]}


def play(cluster, db, seed):
    r, wire, table, failures = random.Random(seed), Wire(cluster), "mix-%d" % seed, 0
    mix = {"size": r.choice([3, 20, 45, 90, 150]), "items": r.choice([1, 2, 3]), "one key": r.random() < 0.5, "budget": r.choice([5, 25, 100, 1000]),
           "local": r.choice([None, "KEYS_ONLY", "ALL"]), "global": r.choice([None, 100, 1000]), "announced": r.choice([None, "Keys", "KeyPrefixes"]),
           "tags": r.choice([{}, {"share-reads": "on", "combine-writes": "on"}]), "partitions": r.choice([1, 4])}
    more, types, budgets = {}, {"sk": "N"}, {"read": mix["budget"], "write": mix["budget"]}
    if mix["local"]:
        types["rank"], more["LocalSecondaryIndexes"] = "N", [index("local", "pk", "rank", projection=mix["local"])]
    if mix["global"]:
        types["guild"] = "S"
        more["GlobalSecondaryIndexes"] = [{**index("global", "guild"), "ProvisionedThroughput": throughput(mix["global"], mix["global"])}]
    make_table(db, table, ("pk", "sk"), types, {**mix["tags"], "partitions": mix["partitions"]}, ProvisionedThroughput=throughput(**budgets), **more)
    if mix["announced"]:
        named = {"Keys": [{"pk": S(k)} for k in ("a", "a0", "a1", "a2")], "KeyPrefixes": ["a"]}[mix["announced"]]
        wire.insist("Heatsink.PrepareTable", {"TableName": table, mix["announced"]: named, "Until": time.time() + 3600})
    for call, request in calls(table, {**mix, "random": r}):
        while request:
            kind, answer = persist(wire, call, request)
            least = re.search(r"least (read|write) budget that would is (\d+)", answer.get("message", ""))
            if least and int(least[2]) > budgets[least[1]]:
                budgets[least[1]] = int(least[2])
                db.update_table(TableName=table, ProvisionedThroughput=throughput(**budgets))
                await_active(db, table)
                continue
            if least or kind != "OK" and "least ceiling" not in answer.get("message", ""):
                print("PROBLEM", seed, mix, budgets, call, request.get("IndexName", ""), kind, answer.get("message"), flush=True)
                failures += 1
            left = answer.get("UnprocessedItems") or answer.get("UnprocessedKeys")
            request = left and {"RequestItems": left}
    return failures


def case(_):
    first = int(os.environ.get("SEED", 0))
    seeds = range(first, first + int(os.environ.get("TABLES", 60)))
    with Cluster("--nodes", "3", "--controls", "1", "--routers", "1") as cluster, ThreadPoolExecutor(len(seeds)) as pool:
        db = cluster.client(max_pool_connections=len(seeds))
        return sum(pool.map(lambda seed: play(cluster, db, seed), seeds)) > 0


main(case)
