"""ceiling.py CLIENTS ITEMS KIB [BUDGET [PAUSE]]: clients write large transactions to one partition, and retry each until it is done, beside writes of 7 KB to new keys.

In no 10 s may more be done than the ceiling allows (P27) or 110% of the budget (P25), and no small write may be refused (P30).
A call counts in a window only if the attempt that was done both began and ended in it. --control rests 12 s after each refusal."""
from rig import *

CEILING = 500


def run():
    clients, items, kib, budget, pause = [*map(float, ARGS), *(4000, .1)[len(ARGS) - 3:]]
    c = Cluster()
    c.create("saves", budget=int(budget), tags=WHOLE)
    time.sleep(3)
    began, done, told = time.time(), [], []
    end, padding = began + 60, S("x" * (int(kib) * 1024 - 200))

    def client(_):
        while time.time() < end:
            token = new_id()
            while time.time() < end:
                answer = transact(c, token, [("saves", dict(pk=S(f"{token}{i}"), x=padding)) for i in range(int(items))])
                told.append(answer.kind)
                if answer.kind == "OK":
                    done.append((time.time() - answer.took - began, time.time() - began, 2 * items * kib))
                    break
                time.sleep(12 if CONTROL else pause)
    with ThreadPoolExecutor(1) as pool:
        small = pool.submit(paced, 4, 60, lambda: put_item(c, "saves", dict(pk=S(new_id()), x=S("x" * 7000))))
        pmap(client, range(int(clients)))
    most = max([sum(u for b, e, u in done if b >= first and e <= first + 10) for first, _, _ in done] or [0])
    kinds = count(a.kind for a in small.result())
    log(ARGS, count(told), "done:", " ".join(f"{b:.1f}-{e:.1f}" for b, e, _ in done))
    log("most units in 10 s:", most, "small writes:", kinds, "slowest %.2f s" % max(a.took for a in small.result()))
    return most > min(10.5 * CEILING, 11 * budget) or set(kinds) != {"OK"}


main(run)
