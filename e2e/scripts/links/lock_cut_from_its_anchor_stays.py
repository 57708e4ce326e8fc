"""A router dies with an item locked, whose leader is then cut off from every node of the transaction's anchor. --control cuts nothing."""
import json, os, sys
from rig.transactions import *


def case(control):
    with Cluster(nodes=6) as c:
        for i, n in enumerate(c.nodes):  # a group for each node lets a rule tell whose connection it is
            c.signal(n, signal.SIGTERM)
            while c.alive(n):
                time.sleep(0.05)
            n["group"] = 61000 + i
            c.restart(n, group=n["group"])
        time.sleep(2)
        c.table("game", partitions=24, budget=4000)
        time.sleep(2)
        keys, parts = c.keys_by_partition("game", 500), c.partitions("game")
        held = [[n for n in c.nodes if n["address"] in json.dumps(p)] for p in parts]
        first, last = next((i, j) for j in range(len(parts)) for i in range(j) if not any(n in held[j] for n in held[i]))
        a = next(n for n in c.nodes if n["address"] == parts[first]["Leader"])
        player = keys[first][0]
        c.transact([add("game", player), add("game", keys[last][0])], router=1)
        if not control:
            rules = "".join(f"meta skgid {x['group']} tcp dport {y['address'].split(':')[1]} drop\n" for b in held[last] for x, y in ((a, b), (b, a)))
            subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{\nchain c {{\ntype filter hook output priority 0\n{rules}}}\n}}\n".encode(), check=True)
        time.sleep(3)
        # This one's decision waits about 0.7 s for the ceiling, which gives the time to kill its router.
        slow = [add("game", player)] + [{"Put": {"TableName": "game", "Item": {"pk": S(k), "data": S("x" * 75_000)}}} for k in keys[last][1:5]]
        threading.Thread(target=lambda: print("a transaction whose router is killed:", c.transact(slow, router=1).kind)).start()
        time.sleep(0.3)
        c.signal(c.routers[1], signal.SIGKILL)
        killed = time.time()
        while time.time() < killed + 25:
            write = c.call("UpdateItem", add("game", player)["Update"])
            print(f"{time.time() - killed:4.1f} s: a write to its item: {write.status}")
            if write.status == 200:
                break
        print("its leader is unchanged:", c.partitions("game")[first]["Leader"] == a["address"])
        return write.status != 200


main(case)
