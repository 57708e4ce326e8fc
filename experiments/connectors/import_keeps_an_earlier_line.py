"""A file that has a key on several lines is imported without a word, and some keys are left with an earlier line's item (P56).

Batches are written side by side. A clear rejection would pass. --control gives each line a key of its own.
"""
from exports import command, scan, write_export
from rig import Cluster, N, S, main, make_table


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db = cluster.client()
        make_table(db, "players")
        lines = [{"pk": S("p%d" % (i if control else i % 50)), "line": N(i)} for i in range(400)]
        status, text = command(cluster, "import", "players", write_export(cluster, "export", lines))
        if status != 0:
            if control or "line" not in text:
                raise RuntimeError(text)
            return False
        last, stored = {item["pk"]["S"]: item for item in lines}, scan(db, "players")
        earlier = [item for item in stored if item != last[item["pk"]["S"]]]
        print("  the table has %d items, and %d of them aren't their key's last line" % (len(stored), len(earlier)))
        return bool(earlier)


main(case)
