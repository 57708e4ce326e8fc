"""Sends SDKs' first attempts at batches, far over a table's budget and with no fault. Each refusal must be a throttle, and not a 503.
--control sends single puts of the same size."""
from attempts import *


def run():
    c, seen = Cluster(), collections.Counter()
    c.create("scores", sk=True, budget=100)
    item = lambda size: dict(put(new_id(), 1)["Item"], padding=S("x" * size))

    def work(end):
        while time.time() < end:
            call = ("PutItem", dict(TableName="scores", Item=item(100_000))) if CONTROL else ("BatchWriteItem", dict(RequestItems=dict(scores=[dict(PutRequest=dict(Item=item(4000))) for _ in range(25)])))
            seen[send(c, sign(*call, sdk(new_id()))).kind] += 1
    pmap(work, [time.time() + 15] * 32, 32)
    log(dict(seen))
    return seen["busy"] > seen.total() / 10


main(run)
