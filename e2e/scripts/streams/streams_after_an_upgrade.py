"""A cluster of the previous release (HEATSINK_OLD) is upgraded, taken back and upgraded again under load. No stream may be enabled until that is finished.
One that is enabled at once afterwards must have every change, also to items that the previous release wrote and was about to expire."""
from rig.records import *


def run():
    c = Site(routers=2, bin=OLD, cflags=["--ceiling", "5000"]); ledger, tables = Ledger(c), ["one", "two"]
    for t in tables: c.create(t, budget=2000, tags={"heatsink:partitions": "3", "heatsink:combine-writes": "on"})
    c.call("UpdateTimeToLive", TableName="one", TimeToLiveSpecification=dict(Enabled=True, AttributeName="ttl"))
    for i in range(4): ledger.keep(lambda i=i: ledger.mix(f"w{i}", tables), .01)
    for i in range(4): ledger.keep(lambda: ledger.sign_up("two", "cup"), .01)
    ledger.keep(lambda: ledger.put_expiring("one", f"x{random.randrange(30)}"), .02)
    wrong = []
    for bin in (BIN, OLD, BIN):
        for n in c.argv:
            roll(c, bin, [n])
            if (answer := outcome(c, "UpdateTable", TableName="one", StreamSpecification=specification(VIEWS[0])))[:3] != "400": wrong.append(answer); log("WRONG after", n, "began to run", bin, answer)
        log(answer)
    c.bin = BIN; c.insist("upgrade", "--finish")
    live = pmap(lambda t: Consumer(Stream.enable(c, t)).follow(), tables)
    time.sleep(5); roll(c, BIN, c.named("n")); ledger.stop()
    return wrong + ledger.check_all(live)


main(run)
