"""flood.py [RATE]: an SDK's first attempts whose key has the wrong type, beside sound writes. Each must be rejected, and each sound one done (P13).
--control sends 100 a second."""
from rig import *


def run():
    c = Cluster()
    c.create("players", budget=100)  # one partition
    time.sleep(2)
    rate = 100 if CONTROL else int(ARGS[0]) if ARGS else 600
    with ThreadPoolExecutor(3) as pool:
        bad = pool.submit(paced, rate, 6, lambda: put_item(c, "players", dict(pk=N(1))))
        sound = pool.submit(paced, 20, 6, lambda: put_item(c, "players", dict(pk=S(new_id()))))
        unfit = pool.submit(paced, 10, 6, lambda: transact(c, new_id(), [("players", dict(pk=N(1)))]))
    wrong = False
    for name, answers, want in ("wrong keys", bad, "ValidationException"), ("sound", sound, "OK"), ("transactions with wrong keys", unfit, "TransactionCanceledException"):
        kinds = count(a.kind for a in answers.result())
        log(name, kinds, "slowest %.3f s" % max(a.took for a in answers.result()))
        wrong |= set(kinds) != {want}
    return wrong


main(run)
