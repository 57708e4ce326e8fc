"""A transaction is cancelled for a key that doesn't fit, and its token is used for another in the same table. Each must be a mismatch.
--control cancels the first by a condition instead."""
from look import *


def run():
    c = Cluster(3, 1, 2)
    c.create("scores", sk=True, tags={"heatsink:partitions": "4"})
    wrong = False
    for name, fitting, reused in [("the only action, mended", 0, "bad"), ("the misfit, mended", 3, "bad"), ("another item", 3, "other"), ("the 99th item", 99, 98), ("the first item", 3, 0)]:
        token = new_id()
        transact = lambda actions, router: send(c, sign("TransactWriteItems", dict(ClientRequestToken=token, TransactItems=actions), sdk(new_id())), router).kind
        action = lambda i: dict(Put=put(f"{name} {i}", f"{name} {i}"))
        bad = dict(action("bad")["Put"], ConditionExpression="attribute_exists(pk)") if CONTROL else dict(TableName="scores", Item=dict(pk=S(f"{name} bad")))
        first = transact([action(i) for i in range(fitting)] + [dict(Put=bad)], "r0")
        time.sleep(1.2)
        second = transact([action(reused)], "r1")
        log(name, "got", first, "and then", second)
        assert first == "TransactionCanceledException"
        wrong |= second != "IdempotentParameterMismatchException"
    log("stored:", stored(c))
    return wrong


main(run)
