"""One key has 16 flooded items, and 20 others a second that are each written once.
--control puts the same flood on 4 items, and --announce announces the key."""
import os, sys
from rig.streams import *


def test(c):
    hot = 4 if CONTROL else int(os.environ.get("HOT_ITEMS", 16))
    c.table("cups", 100, 400 if "--announce" in sys.argv else 2000, sort=True)
    if "--announce" in sys.argv:
        c.call("PrepareTable", TableName="cups", KeyPrefixes=["cup"], Until=int(time.time()) + 600)
    rows = c.play(20, [put("hot items", "cups", "cup", 1000, s=f"match<r{hot}>"), put("quiet items", "cups", "cup", 20, s="player<u>", From=5)])
    show(rows, f"{hot} hot items", ["quiet items"])
    return len(refused(rows["quiet items"])) > len(rows["quiet items"]) / 20


main(test)
