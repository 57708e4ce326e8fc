"""Each file of a table's history in turn is deleted, altered or cut short, and a new cluster restores from it.

The restore must be right, refused or held up. One that is held up must go on when the file is put back."""
from rig.pasts import *


def run():
    c = Site(cflags=QUICK); past, recovery = Past(c), Recovery(c)
    c.create("gold", tags={"heatsink:partitions": "2"})
    for i in range(20): past.put("gold", f"old{i}")
    recovery.turn("gold"); past.keep(lambda: past.put("gold", uuid.uuid4().hex), .1)
    recovery.reach("gold"); time.sleep(1); past.stop(); second = recovery.reach("gold")
    for n in c.argv: c.kill(n)
    heir, wrong = Site(backups=c.backups, cflags=QUICK), []
    for i, path in enumerate(sorted(p for p in glob.glob(c.dir + "/backups/*/**", recursive=True) if os.path.isfile(p) and os.path.getsize(p))):
        good, name = open(path, "rb").read(), f"copy{i}"; at = random.randrange(len(good))
        how, bad = random.choice([("deleted", None), ("emptied", b""), ("cut short", good[:at]), ("altered", good[:at] + bytes([good[at] ^ 1]) + good[at + 1:])])
        os.remove(path)
        if bad is not None: open(path, "wb").write(bad)
        def begin(): return outcome(heir, "RestoreTableToPointInTime", _t=1, SourceTableName="gold", TargetTableName=name, RestoreDateTime=second)
        def settled(): d = heir.desc(name); return "restored" if is_active(d) else "damaged" in d["RestoreSummary"].get("Problem", "") and d["RestoreSummary"]["Problem"]
        fate = until(settled, 60, f"{path} is {how}") if (answer := begin())[:3] == "200" else answer
        open(path, "wb").write(good); log(path[len(c.dir):], "is", how + ":", fate[:200])
        if answer[:3] != "200": assert begin()[:3] == "200"
        heir.active(name); wrong += past.wrong_at(second, dict(gold=heir.scan(name))); heir.call("DeleteTable", TableName=name)
    for line in wrong[:5]: log("WRONG", line)
    return wrong


main(run)
