"""An import is rejected for an index that no longer exists, at every run, and also without its checkpoint (P13, P56, P97).

One item doesn't fit the target's index, as DynamoDB allows of items that are older than an index. The operator deletes the
index and runs the import again. It reuses its request IDs, and so gets the recorded rejection.
--from copies a table instead. --control deletes the index before the first run. PATIENCE is for how many seconds to go on trying.
"""
import contextlib, os, sys, time
from rig.exports import command, scan, write_export
from rig.sdk import Cluster, S, await_active, index, main, make_table

ITEMS = [{"pk": S("p%d" % i), "guild": S("red") if i != 30 else {"NULL": True}} for i in range(100)]
SMALL = ("--nodes", "3", "--controls", "1", "--routers", "1")


def case(control):
    with Cluster(*SMALL) as cluster, contextlib.ExitStack() as others:
        db = cluster.client()
        make_table(db, "players", types={"guild": "S"}, GlobalSecondaryIndexes=[index("by-guild", "guild")])
        words = ["import", "players", write_export(cluster, "export", ITEMS)]
        if "--from" in sys.argv:
            source = others.enter_context(Cluster(*SMALL))
            there = source.client()
            make_table(there, "players")
            for item in ITEMS:
                there.put_item(TableName="players", Item=item)
            os.environ.update(HEATSINK_FROM_ACCESS_KEY=source.info["access_key"], HEATSINK_FROM_SECRET_KEY=source.info["secret_key"])
            words[2:] = ["--from", source.routers[0]]
        if not control and "by-guild" not in command(cluster, *words)[1]:
            raise RuntimeError("the first run wasn't rejected for the index")
        db.update_table(TableName="players", GlobalSecondaryIndexUpdates=[{"Delete": {"IndexName": "by-guild"}}])
        await_active(db, "players")
        began = time.time()
        time.sleep(2)
        while (status := command(cluster, *words)[0]) != 0 and time.time() - began < float(os.environ.get("PATIENCE", 0)):
            time.sleep(60)
        stored = len(scan(db, "players"))
        print("  %d of %d items, %.0f s after the index went" % (stored, len(ITEMS), time.time() - began))
        return status != 0 or stored != len(ITEMS)


main(case)
