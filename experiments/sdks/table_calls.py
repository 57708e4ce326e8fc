"""Makes, changes and deletes tables and indexes through nginx and HAProxy, with impatient clients, while any process is killed or paused.

Each name has one owner, so every answer is known in advance."""
import collections, random
from concurrent.futures import ThreadPoolExecutor
from balancers import *


def own(name, clients, end):
    db = lambda: random.choice(clients)

    def expect(want, call, **request):
        if "ResourceArn" not in request:
            request["TableName"] = name
        got, response = attempt(getattr(db(), call), **request)
        assert got == want, (name, call, request, want, response)
        return response

    def wait(done):
        for _ in range(600):
            outcome, response = attempt(db().describe_table, TableName=name)
            if outcome in ("OK", "ResourceNotFoundException") and done(response.get("Table")):
                return
            time.sleep(0.1)
        assert False, (name, "waited a minute", response)

    active = lambda t: t["TableStatus"] == "ACTIVE" and all(g["IndexStatus"] == "ACTIVE" for g in t.get("GlobalSecondaryIndexes", []))
    lives = 0
    while time.time() < end:
        kind, lives = random.choice("SN"), lives + 1
        arn = expect("OK", "create_table", KeySchema=key_schema("pk"), AttributeDefinitions=[{"AttributeName": "pk", "AttributeType": kind}],
                     BillingMode="PAY_PER_REQUEST")["TableDescription"]["TableArn"]
        wait(active)
        assert expect("OK", "scan", ConsistentRead=True)["Count"] == 0, (name, "isn't empty")
        for attribute in "ab":
            items = [{"pk": {kind: str(i)}, attribute: S(str(lives))} for i in range(6)]
            for item in items[:3]:
                expect("OK", "put_item", Item=item)
            expect("OK", "update_table", AttributeDefinitions=[{"AttributeName": attribute, "AttributeType": "S"}], GlobalSecondaryIndexUpdates=[{"Create": index("same", attribute)}])
            wait(active)
            for _ in range(3):
                found = expect("OK", "query", IndexName="same", KeyConditionExpression=attribute + " = :v", ExpressionAttributeValues={":v": S(str(lives))})
                assert found["Items"] == items[:3], (name, found)
            expect("OK", "tag_resource", ResourceArn=arn, Tags=[{"Key": "k", "Value": attribute}])
            expect("OK", "update_time_to_live", TimeToLiveSpecification={"AttributeName": "t", "Enabled": attribute == "a"})
            expect("OK", "update_table", GlobalSecondaryIndexUpdates=[{"Delete": {"IndexName": "same"}}])
            wait(lambda t: "GlobalSecondaryIndexes" not in t)
            expect("ValidationException", "scan", IndexName="same")
            assert expect("OK", "list_tags_of_resource", ResourceArn=arn)["Tags"] == [{"Key": "k", "Value": attribute}], (name, "tags")
        expect("OK", "delete_table")
        wait(lambda t: t is None)
        expect("ResourceNotFoundException", "get_item", Key={"pk": {kind: "1"}})
    return lives


def case(control):
    os.environ["HEATSINK_DEFAULT_BUDGET"] = "200"
    end, port = time.time() + int(os.environ.get("SECONDS_TO_RUN", 120)), int(os.environ.get("PORT", 27000))
    with Cluster("--nodes", "4", "--routers", "3") as c:
        clients = [c.client(address=a, read_timeout=t, retries={"total_max_attempts": 12}) for a in (nginx(c, port + 10), haproxy(c, port + 12)) for t in (1.5, 3, 20)]
        pool, faults = ThreadPoolExecutor(12), collections.Counter()
        owners = [pool.submit(own, "table%d" % i, clients, end) for i in range(12)]
        while time.time() < end and not control:
            time.sleep(random.uniform(1, 4))
            m, kind = random.choice(c.info["processes"]), random.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGSTOP])
            os.kill(m["pid"], kind)
            faults[m["role"]] += 1
            try:
                time.sleep(random.uniform(0.5, 9))
            finally:
                os.kill(m["pid"], signal.SIGCONT) if kind == signal.SIGSTOP else c.restart(m)
        print(dict(faults), *(repr(o.exception() or o.result()) for o in owners), sep="\n")
        return any(isinstance(o.exception(), AssertionError) for o in owners) or not all(o.result() for o in owners)


main(case)
