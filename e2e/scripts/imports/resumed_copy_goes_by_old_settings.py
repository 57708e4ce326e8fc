"""A copy ends with "Copied and verified", but its table lacks the source's index (P97).

The target was made ahead, with the source's index, whose small budget holds the copy up. The operator stops the copy,
deletes that index and runs the command again. The checkpoint still says that the target has the index, so none is added.
With --budget the operator raises the budgets of both instead, and the copy's last step puts the table's old ones back.
--control makes the change before the first run.
"""
import os, sys
from rig.exports import command
from rig.sdk import Cluster, S, await_active, index, main, make_table

SMALL = ("--nodes", "3", "--controls", "1", "--routers", "1")


def budget(units): return {"ProvisionedThroughput": {"ReadCapacityUnits": units, "WriteCapacityUnits": units}}


def case(control):
    with Cluster(*SMALL) as source, Cluster(*SMALL) as cluster:
        there, here, of_budget = source.client(), cluster.client(), "--budget" in sys.argv
        for db, units in (there, 2000), (here, 5):
            make_table(db, "players", types={"guild": "S"}, GlobalSecondaryIndexes=[{**index("by-guild", "guild"), **budget(units)}], **budget(units))
        for i in range(400):
            there.put_item(TableName="players", Item={"pk": S("p%d" % i), "guild": S("g%d" % i), "bag": S("x" * 9000)})
        os.environ.update(HEATSINK_FROM_ACCESS_KEY=source.info["access_key"], HEATSINK_FROM_SECRET_KEY=source.info["secret_key"])
        words = ["import", "players", "--from", source.routers[0]]
        if not control and command(cluster, *words, "--copy-budget", "200", patience=3)[0] is not None:
            raise RuntimeError("the first run ended by itself")
        change = {"GlobalSecondaryIndexUpdates": [{"Delete": {"IndexName": "by-guild"}}]}
        if of_budget:
            change = {"GlobalSecondaryIndexUpdates": [{"Update": {"IndexName": "by-guild", **budget(800)}}], **budget(800)}
        here.update_table(TableName="players", **change)
        await_active(here, "players")
        if command(cluster, *words)[0] != 0:
            raise RuntimeError("the copy didn't end")
        table = await_active(here, "players")
        indexes, units = [g["IndexName"] for g in table.get("GlobalSecondaryIndexes", [])], table["ProvisionedThroughput"]["WriteCapacityUnits"]
        print("  indexes: %s; write budget: %d" % (indexes, units))
        return indexes != ["by-guild"] or units != (800 if of_budget else 5)


main(case)
