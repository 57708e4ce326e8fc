import os, sys
from rig.transactions import *


def case(control):
    """--reader shows the second form: a small budget, and an eventually consistent GetItem twice a second."""
    reader = "--reader" in sys.argv
    with Cluster() as c:
        # The trigger: a budget of over twice the transaction's price of about 950 units. The control's budget is smaller.
        c.table("saves", partitions=4, budget=1000 if control or reader else 4000)
        parts, answers, stop = c.keys_by_partition("saves", 400), [], threading.Event()
        player = parts[0][0]

        def poll():
            while not stop.wait(0.5):
                c.call("GetItem", {"TableName": "saves", "Key": {"pk": S(player)}})

        if reader and not control:
            threading.Thread(target=poll, daemon=True).start()
        for _ in range(4):
            time.sleep(3)
            chunks = [{"Put": {"TableName": "saves", "Item": {"pk": S(parts[3].pop()), "data": S("x" * 120_000)}}} for _ in range(4)]
            answers.append(c.transact([add("saves", player)] + chunks))
            print("480 KB in one partition, and a counter in another:", answers[-1])
        stop.set()
        return all(a.status != 200 for a in answers)


main(case)
