"""D96: a write's first attempt is held up, its retry is rejected for a missing table, and the table is created. --control: the attempt never arrives."""
from rig.attempts import *


def run():
    c, held = Cluster(3, 1, 2), []
    c.create("first")  # a new cluster may have no level, and so no transactions, until then
    for op, body in (("PutItem", put("a", "single")), ("BatchWriteItem", dict(RequestItems=dict(scores=[dict(PutRequest=dict(Item=put("b", "batch")["Item"]))]))),
                     ("TransactWriteItems", dict(ClientRequestToken=new_id(), TransactItems=[dict(Put=put("c", "transaction"))]))):
        call = new_id()
        held.append(sign(op, body, sdk(call, 1)))
        retry = send(c, sign(op, body, sdk(call, 2)), c.routers[0])
        assert retry.kind == "ResourceNotFoundException", (op, retry.body)
    other = sign("PutItem", put("d", "never rejected"), sdk(new_id()))
    c.create("scores", sk=True)
    log([send(c, attempt, c.routers[1]).kind for attempt in [other] + ([] if CONTROL else held)], "stored", stored(c))
    return set(stored(c)) != {"never rejected"}


main(run)
