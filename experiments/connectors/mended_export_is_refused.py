"""An import that stops at a bad line has sent nothing, yet the mended file is refused for batches that may be on their way (P56).

--blank has a blank last line, and shows the bug if that is rejected at all. --control begins with the mended file.
"""
import sys
from exports import command, scan, write_export
from rig import Cluster, S, main, make_table


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db, items, blank = cluster.client(), [{"pk": S("p%d" % i)} for i in range(100)], "--blank" in sys.argv
        make_table(db, "players")
        if not control:
            command(cluster, "import", "players", write_export(cluster, "export", items, "\n" if blank else '{"Item":\n'))
        if control or not blank:
            command(cluster, "import", "players", write_export(cluster, "export", items))
        return len(scan(db, "players")) != len(items)


main(case)
