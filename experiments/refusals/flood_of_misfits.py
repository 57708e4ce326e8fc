"""D206: wide transactions are cancelled for a key that doesn't fit, faster than the ceiling. Each token is then used on its last item."""
from attempts import *


def run():
    c = Cluster(cflags=["--ceiling", "100"])
    c.create("scores", sk=True, budget=20)
    transact = lambda token, actions: send(c, sign("TransactWriteItems", dict(ClientRequestToken=token, TransactItems=actions), sdk(new_id()))).kind
    items, misfit = [dict(Put=put("one", i)) for i in range(90)], dict(Delete=dict(TableName="scores", Key=dict(pk=S("no sort key"))))
    first = {token: transact(token, items + [misfit]) for token in (new_id() for _ in range(6))}
    time.sleep(1.2)
    with_claims_rationed = lambda token: (transact(new_id(), items + [misfit]), transact(token, items[-1:]))[1]
    second = [with_claims_rationed(token) for token, kind in first.items() if kind == "TransactionCanceledException"]
    log(list(first.values()), "and then", second)
    assert second
    return "OK" in second


main(run)
