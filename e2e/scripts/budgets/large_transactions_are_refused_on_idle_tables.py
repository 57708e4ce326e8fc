"""large_transactions_are_refused_on_idle_tables.py [BUDGET,TABLES,PARTITIONS,ITEMS,KIB ...]: large transactions on idle tables, each right after the last.

One is committed and sent again, another follows, and a third is cancelled and sent again. Each must be served
within five attempts (P90), and a repeat must get the first answer (P82). --control rests 12 s before each."""
from rig.large import *

SHAPES = ("100,4,1,10,25 100,2,1,1,200 100,4,1,1,200 100,3,1,2,100 4000,1,1,2,300 4000,1,1,2,350 4000,1,1,3,250 "
          "4000,1,1,8,100 4000,1,1,100,8 4000,2,1,2,300 4000,2,1,3,200 4000,2,1,1,350 4000,1,2,12,80 200,1,1,3,200").split()


def play(c, shape, rest):
    budget, tables, partitions, items, kib = map(int, shape.split(","))
    names, wrong, told = [f"t{i}-{new_id()}" for i in range(tables)], [], []
    for name in names:
        c.table(name, partitions, budget)
    puts = lambda prefix, **more: [{"Put": put(t, f"{prefix}{i}", kib, **more)} for t in names for i in range(items)]

    def step(what, actions, token, want):
        time.sleep(rest)
        answers = insist(lambda: c.transact(actions, token, len(told) % 2), 5)
        told.append(f"{what}: {brief(answers)}")
        if answers[-1].kind != want or any(a.status == 500 or a.took > 5 for a in answers):
            wrong.append(what)
        return answers[-1]

    time.sleep(12 - rest)
    first, third = new_id(), new_id()
    if step("first", puts("a"), first, "OK").status == 200:
        step("again", puts("a", **{"ConditionExpression": "attribute_exists(pk)"} if PLANT else {}), first, "OK")
        step("second", puts("b"), new_id(), "OK")
        failing = puts("a")
        for action in failing[0], failing[-1]:
            action["Put"].update(ConditionExpression="attribute_not_exists(pk)", ReturnValuesOnConditionCheckFailure="ALL_OLD")
        one, other = [step(what, failing, third, "TransactionCanceledException") for what in ("cancelled", "cancelled again")]
        if one.codes and other.codes and one.body != other.body:
            wrong.append("other reasons")
    print(shape, "WRONG" * bool(wrong), wrong, "|", " | ".join(told), flush=True)
    return bool(wrong)


def case(control):
    with Site() as c:
        return any(each(lambda shape: play(c, shape, 12 * control), [a for a in sys.argv[1:] if "," in a] or SHAPES))


main(case)
