"""D206: a transaction is cancelled for a key that doesn't fit, and its token is used for another on its fifth item. --control: on its first."""
from attempts import *


def run():
    c = Cluster()
    c.create("scores", sk=True)
    token, items = new_id(), [dict(Put=put(i, i)) for i in range(6)]
    transact = lambda actions: send(c, sign("TransactWriteItems", dict(ClientRequestToken=token, TransactItems=actions), sdk(new_id()))).kind
    first = transact(items + [dict(Delete=dict(TableName="scores", Key=dict(pk=S("no sort key"))))])
    time.sleep(1.2)
    second = transact([items[0 if CONTROL else 4]])
    log(first, "and then", second, "which stored", stored(c))
    assert first == "TransactionCanceledException"
    return second != "IdempotentParameterMismatchException"


main(run)
