"""A router of this release asks control of the previous one (HEATSINK_OLD) for streams, in CreateTable and in UpdateTable.

Both calls must be rejected, and the upgrade must then go through. --control upgrades control first."""
from rig.records import *


def run():
    c = Site(bin=OLD); c.create("early")
    roll(c, BIN, ["c0", "r0"] if CONTROL else ["r0"])
    stream = dict(StreamSpecification=specification(VIEWS[0]))
    answers = [outcome(c, "UpdateTable", TableName="early", **stream),
               outcome(c, "CreateTable", TableName="late", KeySchema=ks("pk"), AttributeDefinitions=definitions(dict(pk="S")), BillingMode="PAY_PER_REQUEST", **stream)]
    for answer in answers: log(answer)
    time.sleep(2); roll(c, BIN, c.named("n")); c.stop("c0"); c.start("c0", BIN); time.sleep(5)
    if not dead(c): c.bin = BIN; c.insist("upgrade", "--finish"); time.sleep(3)
    log(dead(c) or c.call("ListTables"))
    return dead(c) or not all("cluster level 5" in answer for answer in answers)


main(run)
