"""prices.py CASE: for 25 s, small requests flood the 40 items of 30 KB under one key, beside writes to new keys, on a budget of 200.

No 10 s may hold over 110% of the budget (P25), and no new key be refused (P30). CASE is update, transaction, or announced, which
is transactions on an announced key. --plant=price counts the flood's calls threefold."""
from rig import *

BUDGET, KIB = 200, 30


def run():
    c = Cluster()
    c.create("saves", sk=True, budget=BUDGET, tags=WHOLE)
    for i in range(40):
        c.call("PutItem", TableName="saves", Item=dict(pk=S("guild"), sk=S(i), x=S("x" * (KIB * 1024 - 200))))
    if ARGS == ["announced"]:
        c.call("Heatsink.PrepareTable", TableName="saves", KeyPrefixes=["guild"], Until=int(time.time()) + 600)
    time.sleep(12)
    update = lambda i: dict(TableName="saves", Key=dict(pk=S("guild"), sk=S(i)), UpdateExpression="ADD n :one", ExpressionAttributeValues={":one": N(1)})
    done, end = [], time.time() + 25

    def call(op, body, units):
        if (began := time.time()) > end:
            return None
        answer = send(c, sign(op, body, sdk(new_id())))
        if answer.kind == "OK":
            done.append((began, time.time(), units))
        return answer

    def flood():
        units = KIB * (3 if PLANT else 1)
        if ARGS == ["update"]:
            return call("UpdateItem", update(random.randrange(40)), units)
        return call("TransactWriteItems", dict(TransactItems=[dict(Update=update(i)) for i in random.sample(range(40), 2)]), 4 * units)
    with ThreadPoolExecutor(1) as pool:
        players = pool.submit(paced, 20, 25, lambda: call("PutItem", dict(TableName="saves", Item=dict(pk=S(new_id()), sk=S(0))), 1), 64)
        flooded = count(a.kind for a in paced(150, 25, flood, 64) if a)
    players = [a for a in players.result() if a]
    most = max(sum(u for b, e, u in done if b >= first and e <= first + 10) for first, _, _ in done)
    log("flood:", flooded, "players:", count(a.kind for a in players), "slowest %.2f s" % max(a.took for a in players), "most units in 10 s:", most)
    return most > 11 * BUDGET or any(a.kind != "OK" for a in players)


main(run)
