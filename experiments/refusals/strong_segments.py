"""A strong parallel Scan on a small budget, with two more attempts than segments, as the reference advises. Every page must be served.
Arguments: the read budget, the ceiling and the segments. --control: the reads are eventual. --eager: retries don't back off."""
from attempts import *


def run():
    budget, ceiling, segments = [int(a) for a in sys.argv[1:] if a.isdigit()] or [60, 500, 8]
    c = Cluster(cflags=["--ceiling", str(ceiling)])
    c.call("CreateTable", TableName="scores", KeySchema=ks("pk"), AttributeDefinitions=[dict(AttributeName="pk", AttributeType="S")],
           ProvisionedThroughput=tp(budget, ceiling), Tags=[dict(Key="heatsink:reshape", Value="off"), dict(Key="heatsink:partitions", Value="1")])
    c.active("scores")
    pmap(lambda i: c.call("PutItem", TableName="scores", Item=dict(pk=S(i), padding=S("x" * 8000))), range(min(budget * 2, 128) * segments), 4)

    def scan(segment):
        call, kinds = new_id(), []
        for n in range(1, segments + 3):
            kinds.append(send(c, sign("Scan", dict(TableName="scores", ConsistentRead=not CONTROL, Segment=segment, TotalSegments=segments), sdk(call, n))).kind)
            if kinds[-1] == "OK":
                break
            time.sleep(random.random() * (0.1 if "--eager" in sys.argv else min(20, 0.05 * 2 ** n)))
        log(segment, kinds)
        return kinds[-1] != "OK"
    log("filled")
    unserved = sum(pmap(scan, range(segments), segments))
    log(unserved, "of", segments, "pages were never served")
    return unserved


main(run)
