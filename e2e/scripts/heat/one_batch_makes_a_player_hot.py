"""Every 2 s a new player reads 60 items of its own key in one BatchGetItem, beside five hot keys.
--control reads 60 different keys instead, --announce announces the hot keys, and --calm leaves them out."""
import os, sys
from rig.streams import *


def test(c):
    c.table("players", 400, 100, sort=True)
    if "--announce" in sys.argv:
        c.call("PrepareTable", TableName="players", KeyPrefixes=["cup"], Until=int(time.time()) + 600)
    keys = [key("p<u>" if i == 0 or CONTROL else "p<s>", f"slot{i}") for i in range(60)]
    streams = [stream("players", "BatchGetItem", {"RequestItems": {"players": {"Keys": keys, "ConsistentRead": True}}}, 0.5, Burst=1, Keep=True, From=3)]
    rows = c.play(25, streams + [get("hot keys", "players", "cup<r5>", 800, s="a")] * ("--calm" not in sys.argv))
    show(rows)
    left = [len(json.loads(r["answer"])["UnprocessedKeys"].get("players", {"Keys": []})["Keys"]) if r["status"] == 200 else 60 for r in rows["players"]]
    print(f"items of 60 that each player was refused: {left}")
    return any(left)


main(test)
