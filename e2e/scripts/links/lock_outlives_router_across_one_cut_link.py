import os, sys
from rig.transactions import *

WATCH = int(os.environ.get("WATCH", 25))


def case(control):
    with Cluster(nodes=int(os.environ.get("NODES", 3))) as c:
        for i, n in enumerate(c.nodes):  # a group for each node lets a rule tell whose connection it is
            c.signal(n, signal.SIGTERM)
            while c.alive(n):
                time.sleep(0.05)
            n["group"] = 61000 + i
            c.restart(n, group=n["group"])
        time.sleep(2)
        c.table("game", partitions=6, budget=4000)
        time.sleep(2)
        keys, parts = c.keys_by_partition("game"), c.partitions("game")
        first = next(i for i, p in enumerate(parts) if p["Leader"] != parts[-1]["Leader"])
        a, b = (next(n for n in c.nodes if n["address"] == p["Leader"]) for p in (parts[first], parts[-1]))
        if not control:  # the trigger: these two nodes can't reach each other. All other links work
            rules = "".join(f"meta skgid {x['group']} tcp dport {y['address'].split(':')[1]} drop\n" for x, y in ((a, b), (b, a)))
            subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{\nchain c {{\ntype filter hook output priority 0\n{rules}}}\n}}\n".encode(), check=True)
        time.sleep(5)
        player, neighbour = keys[first][:2]
        print("a transaction across the two partitions:", c.transact([add("game", player), add("game", keys[-1][0])], router=1))
        # This one's decision waits about 0.7 s for the ceiling, which gives the time to kill its router.
        slow = [add("game", player)] + [{"Put": {"TableName": "game", "Item": {"pk": S(k), "data": S("x" * 75_000)}}} for k in keys[-1][1:5]]
        threading.Thread(target=lambda: print("the next, whose router is killed:", c.transact(slow, router=1).kind)).start()
        time.sleep(0.3)
        c.signal(c.routers[1], signal.SIGKILL)
        killed = time.time()
        update = lambda k: c.call("UpdateItem", add("game", k)["Update"])
        while time.time() < killed + WATCH:
            write, read = update(player), c.call("GetItem", {"TableName": "game", "Key": {"pk": S(player)}, "ConsistentRead": True})
            print(f"{time.time() - killed:4.1f} s: its item: write {write}, read {read}; other keys of both partitions: {update(neighbour).status}, {update(keys[-1][0]).status}")
            if write.status == 200:
                break
        print("leaders unchanged:", [p["Leader"] == q["Leader"] for p, q in zip(parts, c.partitions("game"))])
        return write.status != 200


main(case)
