"""Calls of every kind are made under $HEATSINK_OLD, with each kind of request ID, and at every later stage of the upgrade.
All are repeated at each stage. A repeat must get the first answer and change nothing."""
from estate import *
def post(c, op, body, header, id, signed, attempt):
    data, now = json.dumps(body).encode(), datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ"); sha = lambda b: hashlib.sha256(b).hexdigest()
    h, ids = {"host": c.addr["r0"], "x-amz-date": now, "x-amz-target": op if "." in op else "DynamoDB_20120810." + op}, {header: id, "amz-sdk-request": f"attempt={attempt}; max=10"}
    h = dict(sorted((h | ids if signed else h).items())); scope, k = now[:8] + "/local/dynamodb/aws4_request", ("AWS4" + SK).encode()
    text = "POST\n/\n\n" + "".join(f"{k}:{v}\n" for k, v in h.items()) + f"\n{';'.join(h)}\n{sha(data)}"
    for part in scope.split("/") + [f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{sha(text.encode())}"]: k = hmac.digest(k, part.encode(), "sha256")
    link = http.client.HTTPConnection(c.addr["r0"], timeout=30)
    link.request("POST", "/", data, h | ids | {"content-type": "application/x-amz-json-1.0", "authorization": f"AWS4-HMAC-SHA256 Credential={AK}/{scope}, SignedHeaders={';'.join(h)}, Signature={k.hex()}"})
    r = link.getresponse(); out = json.loads(r.read()); return r.status, out if r.status == 200 else out["__type"].split("#")[-1] + " " + str(out.get("Item", "")) + str(out.get("message")) * (r.status > 400)
def run():
    c = Site(3, 1, 1, bin=OLD, cflags=["--ceiling", "4000"], rflags=flags(OLD)); c.bin = BIN; calls, bad = [], []; rolls = modern(OLD)
    for t in ("taa", "tbb"): c.create(t, True, 4000, tags={"heatsink:partitions": "3"})
    def send(call, attempt):
        for _ in range(12):
            if (got := post(c, *call, attempt))[0] < 500: break
            attempt += 1; time.sleep(.4)
        return got
    def make(stage, header, new, signed):
        k, one = lambda: dict(pk=S(uuid.uuid4().hex), sk=S(0)), {":o": N(1)}; add = lambda t: dict(TableName=t, Key=k(), UpdateExpression="ADD n :o", ExpressionAttributeValues=one); must = dict(ConditionExpression="attribute_exists(pk)")
        writes = [("UpdateItem", add("taa") | dict(ReturnValues=r)) for r in ("NONE", "ALL_NEW", "UPDATED_NEW")] + [("UpdateItem", add("taa") | must),
            ("UpdateItem", dict(TableName="taa", Key=k(), AttributeUpdates=dict(n=dict(Action="ADD", Value=N(1))))), ("PutItem", dict(TableName="taa", Item=k() | {f"v{i}": v for i, v in enumerate(VALUES)}, ReturnValues="ALL_OLD")),
            ("DeleteItem", dict(TableName="taa", Key=k(), ReturnValues="ALL_OLD")), ("BatchWriteItem", dict(RequestItems={t: [dict(PutRequest=dict(Item=k())), dict(DeleteRequest=dict(Key=k()))] for t in ("tbb", "taa")}))]
        for more in ({}, must) * rolls: writes += [("TransactWriteItems", dict(TransactItems=[dict(Update=add("taa") | more), dict(Update=add("tbb"))], **token)) for token in ({}, dict(ClientRequestToken=new()))]
        def keys(x): return [x] if isinstance(x, dict) and "pk" in x else sum(map(keys, x.values() if isinstance(x, dict) else x if isinstance(x, list) else []), [])
        def do(op, body): call = op, body, header, new(), signed; calls.append((stage, call, first := send(call, 1))); assert first[0] < 500, first; return first[1]
        for op, body in writes:
            do(op, body)
            for x in keys(body): pmap(lambda t: c.call("PutItem", TableName=t, Item=dict(pk=x["pk"], sk=x["sk"], n=N(100))), ("taa", "tbb"))
        if not rolls and stage == "old": return  # 0.2 didn't remember these calls
        t = uuid.uuid4().hex; do("CreateTable", dict(TableName=t, KeySchema=ks("pk"), AttributeDefinitions=[dict(AttributeName="pk", AttributeType="S")], ProvisionedThroughput=tp(5))); c.active(t)
        arn = do("CreateBackup", dict(TableName=t, BackupName="test"))["BackupDetails"]["BackupArn"]; until(lambda: c.bstate(arn)["BackupStatus"] == "AVAILABLE")
        do("RestoreTableFromBackup", dict(BackupArn=arn, TargetTableName=t + "r")); c.active(t + "r"); c.drop(t + "r"); do("DeleteBackup", dict(BackupArn=arn))
        do("DeleteTable", dict(TableName=t)); until(lambda: t not in c.call("ListTables")["TableNames"]); c.create(t)
        do("UpdateTable", dict(TableName=t, ProvisionedThroughput=tp(7))); c.active(t); c.call("UpdateTable", TableName=t, ProvisionedThroughput=tp(9)); c.active(t)
        do("TagResource", dict(ResourceArn=(at := c.desc(t)["TableArn"]), Tags=[dict(Key="k", Value="1")])); c.call("UntagResource", ResourceArn=at, TagKeys=["k"])
    def state(): return [canon(c.scan(t)) for t in ("taa", "tbb")], {t: settings(c, t) for t in c.call("ListTables")["TableNames"]}, len(c.call("ListBackups")["BackupSummaries"])
    def stage(name):
        c.check(); before = state()
        for (made, call, first), got in zip(calls, pmap(lambda x: send(x[1][:3] + (uuid.uuid4().hex, True) if PLANT == "id" else x[1], 2), calls)):
            if got[0] != first[0] or "Item" in call[0] and got != first: bad.append((made, name, call[0], call[2:], str(first)[:150], str(got)[:300])); log(bad[-1])
        if state() != before: bad.append(name + ": repeats changed something"); log(bad[-1])
        v4, v7 = lambda: str(uuid.uuid4()), lambda: str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))
        pmap(lambda kind: make(name, *kind), [("x-heatsink-request-id", v4, True), ("x-heatsink-request-id", v7, True), ("x-heatsink-request-id", v4, False), ("amz-sdk-invocation-id", v4, True), ("amz-sdk-invocation-id", v4, False)]); log(name, len(calls), "calls")
    stage("old")
    if rolls:
        for name, bin, names in (("new router", BIN, ["r0"]), ("new control", BIN, ["c0"]), ("old router", OLD, ["r0"]), ("new nodes", BIN, c.named("n")), ("old control", OLD, ["c0"])): roll(c, bin, names); stage(name)
    pmap(c.stop, list(c.argv)); c.argv["r0"] += [f for f in flags(BIN) if f not in c.argv["r0"]]
    for n in c.argv: c.start(n, BIN)
    stage("new"); c.insist("upgrade", "--finish"); stage("finished"); return bad
main(run)
