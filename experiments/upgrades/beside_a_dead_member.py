"""While one node and one control process are dead, the others change releases, to and fro, by each way of stopping. They must count at once."""
from estate import *
def run():
    c = Site(3, 3, 1, bin=OLD); c.create("kept", tags={"heatsink:partitions": "4"}); c.check(); c.kill("n2"); c.kill("c2"); time.sleep(4); bad, count = [], 0
    for sig in (signal.SIGTERM, signal.SIGKILL, signal.SIGUSR1):
        for bin in (BIN, OLD):
            for n in c.named("n")[:2] + c.named("c")[:2] * (sig != signal.SIGUSR1):
                c.stop(n, sig); (c.reboot if sig == signal.SIGUSR1 or PLANT == "mark" else c.start)(n, bin); count += 1
                try:
                    got = pmap(lambda i: c.call("UpdateItem", _t=20, TableName="kept", Key=dict(pk=S(i)), UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)}, ReturnValues="ALL_NEW")["Attributes"]["n"], range(20))
                    assert got == [N(count)] * 20, got; c.call("ListTables", _t=20); time.sleep(3)
                except (Err, AssertionError) as err: log(sig, bin, n, err, c.cli("status")[1], c.logs(n)[-900:]); return True
            log(sig.name, "to", "old" if bin == OLD else "new")
main(run)
