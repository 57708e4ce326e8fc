"""After one update of a large item, a transaction on that key's items is refused for as long as it is retried, on an otherwise idle table.

It updates three items of 30 KB, for 180 units, on a budget that holds 250. With --too-large they have 90 KB, and it is never told that it is too large.
--control makes the first update under another key.
"""
import sys, time
from idle import SAVING, SCORE, scoring, stocked
from rig import Cluster, attempt, main


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db = cluster.client(retries={"max_attempts": 0})
        other, *keys = stocked(db, "saves", 25, ["bob"] + ["ada"] * 3, 90_000 if "--too-large" in sys.argv else 30_000)
        time.sleep(SAVING)
        db.update_item(TableName="saves", Key=other if control else keys[0], **SCORE)
        request, answers = scoring("saves", keys), []
        for _ in range(10):
            kind, answer = attempt(db.transact_write_items, **request)
            final = kind == "OK" or "too large" in str(answer)
            answers.append(answer.get("Error", {}).get("Message", kind) if final else answer["ResponseMetadata"]["HTTPHeaders"]["x-heatsink-refusal"])
            if final:
                break
            time.sleep(2)
        print(*answers)
        return not final


main(case)
