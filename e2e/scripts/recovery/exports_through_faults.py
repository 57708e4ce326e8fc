"""Tables are exported, in full and incrementally, and imported again, while they are written to and processes fail.

An export must be right as a restore is, an earlier one and an increment must make the later one, and an import must have what its files do. --control has no faults."""
import gzip
from rig.pasts import *

ODD = dict(pk=S("odd"), text=S('\\"\'\n\t\0\x7f\u2028é\U0001F600$dynamodb_SS::[{{'), empty=S(""), bytes=dict(B="AP8K"), none=dict(B=""), null=dict(NULL=True), no=dict(BOOL=False),
           numbers=dict(L=[N(n) for n in ("0", "-0.5", "1E-130", "9.9999999999999999999999999999999999999E+125", "100", "12345678901234567890123456789012345678")]),
           sets=dict(M={"null": dict(SS=["", "a"]), "$ion_1_0": dict(NS=["1", "2.5"]), "a b'\"": dict(BS=["", "AA=="]), "true": dict(L=[]), "$10": dict(M={}), "nan": dict(L=[S("a")])}))


def run():
    places = tempfile.mkdtemp(); atexit.register(shutil.rmtree, places); os.mkdir(place := places + "/exports")
    c = Site(nodes=4, routers=2, cflags=QUICK + ["--exports", "file://" + place]); past, recovery, tables, wrong = Past(c), Recovery(c), ["one", "two"], []
    for t in tables: c.create(t, budget=1000, tags={"heatsink:partitions": "3", "heatsink:combine-writes": "on"})
    c.call("UpdateTimeToLive", TableName="two", TimeToLiveSpecification=dict(Enabled=True, AttributeName="ttl")); past.open_accounts(tables)
    c.call("PutItem", TableName="one", Item=ODD); past.changes["one", "odd"] = [Change(None, c.call("GetItem", TableName="one", Key=dict(pk=S("odd")), ConsistentRead=True)["Item"], 0, 0)]
    for i in range(2): past.keep(lambda i=i: past.mix(f"w{i}", tables, large=100_000, transactions=.5), .1); past.keep(past.pay, .05); past.keep(lambda: past.sign_up("one", "cup"), .05)
    past.keep(lambda: past.put_expiring("two", f"x{random.randrange(30)}"), .2)
    for t in tables: recovery.turn(t)

    def fault():
        n = random.choice(c.named("cn")); time.sleep(random.uniform(1, 3))
        c.kill(n); c.start(n); c.ready(n); counts["killed " + n[0]] += 1
        outcome(c, "Heatsink.SplitPartition", TableName=random.choice(tables), AtHash="%016x" % random.getrandbits(64))
    def finish(kind, arn):
        d = until(lambda: (d := c.call("Describe" + kind, **{kind + "Arn": arn}).popitem()[1])[kind + "Status"] != "IN_PROGRESS" and d, 240, arn)
        assert d[kind + "Status"] == "COMPLETED", d
        return d
    def export(table, **more):
        d = finish("Export", c.call("ExportTableToPointInTime", _t=120, TableArn=table, S3Bucket="exports", ClientToken=new_id(), **more)["ExportDescription"]["ExportArn"])
        files = [json.loads(line) for line in open(f"{place}/{json.load(open(place + '/' + d['ExportManifest']))['manifestFilesS3Key']}")]
        lines = [line for f in files for line in gzip.open(f"{place}/{f['dataFileS3Key']}")]
        if not len(lines) == d["ItemCount"] == sum(f["itemCount"] for f in files): wrong.append(f"{len(lines)} lines, and {d}")
        return d["ExportManifest"].rsplit("/", 1)[0] + "/data/", lines
    def full(table, **more): return [json.loads(line)["Item"] for line in export(table, **more)[1]]
    def imported(table, second, form):
        name = f"{table}-{second}-{form}"
        finish("Import", c.call("ImportTable", _t=120, ClientToken=new_id(), InputFormat=form, InputCompressionType="GZIP",
            S3BucketSource=dict(S3Bucket="exports", S3KeyPrefix=export(table, ExportTime=second, ExportFormat=form)[0]),
            TableCreationParameters=dict(TableName=name, KeySchema=ks("pk"), AttributeDefinitions=definitions(dict(pk="S")), ProvisionedThroughput=tp(1000)))["ImportTableDescription"]["ImportArn"])
        c.active(name); return until(lambda: [c.scan(name)])[0]

    def compare(table, first, last):
        items = {i["pk"]["S"]: i for i in full(table, ExportTime=first)}; later = full(table, ExportTime=last)
        for line in map(json.loads, export(table, ExportType="INCREMENTAL_EXPORT", IncrementalExportSpecification=dict(ExportFromTime=first, ExportToTime=last))[1]):
            key, us = line["Keys"]["pk"]["S"], int(line["Metadata"]["WriteTimestampMicros"]["N"])
            if items.pop(key, None) != line.get("OldImage") or not first * 1e6 < us <= last * 1e6: wrong.append(f"{table} from {first} to {last} has {line}"[:400])
            if "NewImage" in line: items[key] = line["NewImage"]
        if canon(items.values()) != canon(later): wrong.append(f"{table} at {first} and its increment are not {last}")
        if canon(got := imported(table, last, random.choice(["ION", "DYNAMODB_JSON"]))) != canon(later): wrong.append(f"{table} at {last} is imported with {set(canon(got)) - set(canon(later))}"[:900])
        return later

    first, found, faults = recovery.reach(*tables), [], Ledger(c)
    if not CONTROL: faults.keep(fault)
    for _ in range(5):
        last = recovery.reach(*tables); found.append((last, dict(zip(tables, pmap(lambda t: compare(t, first, last), tables))))); first = last
        past.put("one", "fresh")
        if past.item("one", "fresh") not in full("one"): wrong.append("an export without a time lacks a write from before the call")
    faults.stop(); past.stop()
    for second, items in found: wrong += past.wrong_at(second, items)
    assert not dead(c), dead(c)
    log(dict(sorted(counts.items())))
    for line in wrong[:20]: log("WRONG", line)
    return wrong


main(run)
