"""An import leaves out some of its folder's items, says nothing of them, and succeeds.

The folder has no manifest, as after a file was mended. One of its files was unzipped for that. With --link, one lies in a linked folder instead.
--control has both zipped, in the folder itself.
"""
import gzip, os, sys
from exports import command, scan, write_export
from rig import Cluster, S, main, make_table


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db = cluster.client()
        make_table(db, "players")
        folder = write_export(cluster, "export", [{"pk": S("a%d" % i)} for i in range(50)])
        other = write_export(cluster, "other", [{"pk": S("b%d" % i)} for i in range(50)])
        if control:
            os.rename(other + "/items.json.gz", folder + "/mended.json.gz")
        elif "--link" in sys.argv:
            os.symlink(other, folder + "/mended")
        else:
            with gzip.open(other + "/items.json.gz") as zipped, open(folder + "/mended.json", "wb") as plain:
                plain.write(zipped.read())
        status, text = command(cluster, "import", "players", folder)
        found = len(scan(db, "players"))
        print(found, "of 100 items are in the table")
        return status == 0 and found < 100 and "mended" not in text


main(case)
