"""A partition loses two disks while control's machine reboots too, and is salvaged. Its stream's shard must close and have a child, and give each write once.

--control leaves control running."""
from rig.records import *


def run():
    c = Site(nodes=3); ledger = Ledger(c)
    stream = Stream.create(c, "gold", tags={"heatsink:partitions": "2", "heatsink:stream-shards": "1"}); live = Consumer(stream)
    for i in range(40): ledger.put("gold", f"k{i % 10}")
    live.catch_up(); c.check(); time.sleep(6)
    for n in ("n0", "n1"): c.kill(n)
    for n in ("n0", "n1"): c.wipe(n); c.reboot(n)
    if not CONTROL: c.kill("c0"); c.reboot("c0"); time.sleep(3); log(c.cli("trust-disks", "--secrets", "secrets", c.addr["c0"], "--yes"))
    for i in range(4): ledger.keep(lambda i=i: ledger.put("gold", f"w{i}"), .01)
    log(c.insist("salvage", "--secrets", "secrets", c.addr["n2"], "--accept-loss", "gold"))
    time.sleep(5); ledger.stop()
    log(stream.describe(), c.desc("gold")["TableStatus"])
    wrong = ledger.check_all([live.follow()])
    log({id: len(r) for id, r in live.by_shard.items()})
    return wrong or len(stream.shards()) != 2 or len(live.by_shard[stream.shards()[0]["ShardId"]]) != 40


main(run)
