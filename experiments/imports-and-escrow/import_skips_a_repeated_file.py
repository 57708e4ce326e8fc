"""An export whose last file is a copy of its first is imported without a word, and the middle file's items win (P56).

The manual says that a key's last line wins, and that files count in the order of their paths. Progress is kept by a file's
checksum, so the copy counts as written. --control gives the last file one more line, and so another checksum.
"""
import os
from exports import command, scan, write_export
from rig import Cluster, N, S, main, make_table


def case(control):
    with Cluster("--nodes", "3", "--controls", "1", "--routers", "1") as cluster:
        db = cluster.client()
        make_table(db, "prices")
        at = lambda price, count=100: [{"pk": S("p%d" % i), "price": N(price)} for i in range(count)]
        write_export(cluster, "export/1-usual", at(10))
        write_export(cluster, "export/2-sale", at(5))
        write_export(cluster, "export/3-usual-again", at(10, 100 + control))
        if command(cluster, "import", "prices", os.path.join(cluster.dir, "export"))[0] != 0:
            if control:
                raise RuntimeError("the import failed")
            return False
        wrong = [item for item in scan(db, "prices") if item["price"] != N(10)]
        print("  %d items aren't their key's last line" % len(wrong))
        return bool(wrong)


main(case)
