"""D167: import --from gives an on-demand index that has no limit its table's write limit, which it keeps when the table's is raised.

--control gives the table no limit."""
from balancers import *
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
import http.client


def call(c, name, **body):
    """Debian's boto3 is older than OnDemandThroughput."""
    request = AWSRequest("POST", "http://%s/" % c.routers[0], {"X-Amz-Target": "DynamoDB_20120810." + name, "Content-Type": "application/x-amz-json-1.0"}, json.dumps(body))
    SigV4Auth(Credentials(c.info["access_key"], c.info["secret_key"]), "dynamodb", "local").add_auth(request)
    connection = http.client.HTTPConnection(c.routers[0])
    connection.request("POST", "/", request.data, dict(request.headers))
    response = connection.getresponse()
    assert response.status == 200, response.read()
    return json.load(response)


def case(control):
    flags = "--nodes", "3", "--routers", "1", "--controls", "1"
    with Cluster(*flags) as source, Cluster(*flags) as target:
        call(source, "CreateTable", TableName="scores", BillingMode="PAY_PER_REQUEST", KeySchema=key_schema("pk"), GlobalSecondaryIndexes=[index("by-g", "g")],
             AttributeDefinitions=[{"AttributeName": n, "AttributeType": "S"} for n in ("pk", "g")], OnDemandThroughput={"MaxWriteRequestUnits": -1 if control else 3000})
        await_active(source.client(), "scores")
        db = source.client()
        for i in range(60):  # more than one page
            db.put_item(TableName="scores", Item={"pk": S(str(i)), "g": S(str(i)), "pad": S("x" * 30000)})
        os.environ.update(HEATSINK_FROM_ACCESS_KEY=source.info["access_key"], HEATSINK_FROM_SECRET_KEY=source.info["secret_key"])
        result = target.command("import", "--from", source.routers[0])
        assert result.returncode == 0, result.stderr
        seen = []
        for c in source, target:
            call(c, "UpdateTable", TableName="scores", OnDemandThroughput={"MaxWriteRequestUnits": 6000})
            await_active(c.client(), "scores")
            g = call(c, "DescribeTable", TableName="scores")["Table"]["GlobalSecondaryIndexes"][0]
            seen.append((g.get("OnDemandThroughput"), g["WarmThroughput"]["WriteUnitsPerSecond"]))
        print("the index's limit and write budget, once its table has 6,000: source %s, copy %s" % tuple(seen))
        return seen[0] != seen[1]


main(case)
