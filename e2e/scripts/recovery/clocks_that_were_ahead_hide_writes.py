"""Every node's clock is ahead for a moment, and is then put right: first by 12 s, and then by a day. Writes go on.

One table's recovery is turned off while they are a day ahead. A restore to a later second must hold the writes that were answered before it,
or else be refused. Soon after the larger lead there must be restorable seconds again, with whole transactions. --control leaves the clocks alone."""
import gzip, struct
from rig.pasts import *


def shift_clock(process, seconds):
    """Does to one of our own children what shiftClock in e2e/promises does, which explains it."""
    symbols = subprocess.run(["go", "tool", "nm", "-size", BIN], capture_output=True, text=True, check=True).stdout
    start, size = re.search(r"(\w+) +(\d+) [Tt] time\.now(?:\.abi0)?\n", symbols).groups(); start = int(start, 16)
    with open(BIN, "rb") as program: program.seek(start - 0x400000); code = bytearray(program.read(int(size)))
    load_seconds = bytes.fromhex("488b442410"); load, detour = code.index(load_seconds), code.index(bytes.fromhex("48c7c0e4000000"))
    added = load_seconds + b"\x48\x05" + struct.pack("<i", seconds)
    code[detour:detour + len(added) + 5] = added + b"\xe9" + struct.pack("<i", load - detour - len(added))
    code[load:load + 5] = b"\xe9" + struct.pack("<i", detour - load - 5)
    process.send_signal(signal.SIGSTOP); time.sleep(.1)
    with open(f"/proc/{process.pid}/mem", "r+b", 0) as memory: memory.seek(start); memory.write(code)
    process.send_signal(signal.SIGCONT)


def run():
    places = tempfile.mkdtemp(); atexit.register(shutil.rmtree, places); os.mkdir(place := places + "/exports")
    c = Site(cflags=QUICK + ["--exports", "file://" + place]); past, recovery, tables = Past(c), Recovery(c), ["gold", "pool", "ended"]
    for t in tables: c.create(t, tags={"heatsink:partitions": "2"}); recovery.turn(t)
    past.open_accounts(tables[:2]); past.keep(past.pay, .02)
    for i in range(2): past.keep(lambda i=i: past.mix(f"w{i}", tables), .05)

    def shift(seconds):
        for n in () if CONTROL else c.named("n"): shift_clock(c.p[n], seconds)
        time.sleep(4); return int(time.time())

    def restore(second):
        """As rig.pasts.restored, but the source's cluster is named, so that a table whose recovery is off can be restored."""
        found = {}
        for t in tables:
            if any(first <= second <= last for first, last in recovery.windows(t)):
                c.call("RestoreTableToPointInTime", _t=120, SourceTableName=t, TargetTableName=(name := f"{t}-{second}"), RestoreDateTime=second, SourceCluster=recovery.timelines(t)[0]["Cluster"])
                c.active(name, 300); found[t] = until(lambda: [c.scan(name)], 120)[0]
        return found

    def export(**more):
        arn = c.call("ExportTableToPointInTime", _t=120, TableArn="gold", S3Bucket="exports", ClientToken=new_id(), **more)["ExportDescription"]["ExportArn"]
        manifest = until(lambda: c.call("DescribeExport", ExportArn=arn)["ExportDescription"].get("ExportManifest"), 120, arn)
        files = map(json.loads, open(f"{place}/{json.load(open(place + '/' + manifest))['manifestFilesS3Key']}"))
        return [json.loads(line) for f in files for line in gzip.open(f"{place}/{f['dataFileS3Key']}")]

    good = [recovery.reach(*tables)]; time.sleep(3)
    shift(12); doubtful = [shift(0)]; time.sleep(14)
    good.append(recovery.reach(*tables)); time.sleep(3)
    shift(86400); recovery.turn("ended", False); time.sleep(2)
    doubtful.append(shift(0) - 2); soon = recovery.reach(*tables[:2]) + 2; until(lambda: min(map(recovery.latest, tables[:2])) > soon + 4, 60)
    past.stop()
    log({t: [(date(a), date(b)) for a, b in recovery.windows(t)] for t in tables}, c.cli("status")[1])
    wrong = []
    for second in good + doubtful:
        found = restore(second); wrong += past.wrong_at(second, found)[:3]
        if second in good and len(found) < len(tables): wrong.append(f"{second} is refused, though the clocks were right")
    for second in soon, soon + 1:  # one of these is rounded down to the second before
        found = restore(second); wrong += min((past.wrong_at(second - off, found) for off in (0, 1)), key=len)[:3]
        if set(found) != {"gold", "pool"} and not CONTROL: wrong.append(f"{second} can be restored for {list(found)}")
    items = {line["Item"]["pk"]["S"]: line["Item"] for line in export(ExportTime=soon + 1)}
    if canon(items.values()) != canon(found["gold"]): wrong.append("an export differs from the restore to its second")
    for line in export(ExportType="INCREMENTAL_EXPORT", IncrementalExportSpecification=dict(ExportFromTime=soon + 1, ExportToTime=soon + 4)):
        key, us = line["Keys"]["pk"]["S"], int(line["Metadata"]["WriteTimestampMicros"]["N"])
        if items.pop(key, None) != line.get("OldImage") or not soon * 1e6 < us <= (soon + 4) * 1e6: wrong.append(f"an increment has {line}"[:400])
        if "NewImage" in line: items[key] = line["NewImage"]
    if canon(items.values()) != canon(restore(soon + 4)["gold"]): wrong.append("an export and its increment differ from the later restore")
    for line in wrong: log("WRONG", line)
    return wrong


main(run)
