"""600 writes a second feed 300 keys of a global index with a budget of 200. Others feed 50 a second to quiet index keys.
--control puts the same flood on 5 index keys, and --announce announces the hot ones."""
import os, sys
from rig.streams import *


def test(c):
    hot = 5 if CONTROL else int(os.environ.get("HOT_KEYS", 300))
    c.table("players", 100, 2000, attrs=["g"], GlobalSecondaryIndexes=[{
        "IndexName": "by-group", "KeySchema": [{"AttributeName": "g", "KeyType": "HASH"}],
        "Projection": {"ProjectionType": "ALL"}, "ProvisionedThroughput": units(100, 200)}])
    if "--announce" in sys.argv:
        c.call("PrepareTable", TableName="players", KeyPrefixes=["cup"], Until=int(time.time()) + 600)
    rows = c.play(40, [put("new index keys", "players", "p<u>", 20, attrs={"g": S("solo<u>")}),
                       put("quiet index keys", "players", "p<u>", 30, attrs={"g": S("guild<r100>")}),
                       put("hot index keys", "players", "p<u>", 600, attrs={"g": S(f"cup<r{hot}>")}, From=3)])
    others = ["new index keys", "quiet index keys"]
    show(rows, f"{hot} hot index keys", others)
    return sum(len(refused(rows[name])) for name in others) > 5


main(test)
