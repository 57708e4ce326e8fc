"""A copy ends with "Copied and verified", and with budgets that are neither the source's nor the operator's last (P97).

By default, the operator stops the copy, raises the table's budgets, lets it run a while, and puts the first ones back.
With --index, the operator stops it during an index's backfill and changes that index's budgets.
With --earlier, $OLD (release 0.3) begins the copy, and this release resumes it with another --copy-budget.
--control puts back other budgets than the first, leaves the index alone, or keeps the --copy-budget.
"""
import os, subprocess, sys, time
from exports import command
from rig import Cluster, S, await_active, index, main, make_table

SMALL = ("--nodes", "3", "--controls", "1", "--routers", "1")


def budget(units): return {"ProvisionedThroughput": {"ReadCapacityUnits": 2000, "WriteCapacityUnits": units}}
def writes(described): return described["ProvisionedThroughput"]["WriteCapacityUnits"]


def case(control):
    with Cluster(*SMALL) as source, Cluster(*SMALL) as cluster:
        there, here = source.client(), cluster.client()
        make_table(there, "players", types={"guild": "S"}, GlobalSecondaryIndexes=[{**index("by-guild", "guild"), **budget(1500)}], **budget(2000))
        for i in range(400):
            there.put_item(TableName="players", Item={"pk": S("p%d" % i), "guild": S("g%d" % i), "bag": S("x" * 9000)})
        there.update_table(TableName="players", **budget(50))
        await_active(there, "players")
        os.environ.update(HEATSINK_FROM_ACCESS_KEY=source.info["access_key"], HEATSINK_FROM_SECRET_KEY=source.info["secret_key"])
        words = ["import", "players", "--from", source.routers[0], "--copy-budget"]

        def copy_until(binary, units, reached):
            with subprocess.Popen([binary, *words, str(units), "--cluster", cluster.file], cwd=cluster.dir, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as copy:
                time.sleep(1)
                while not ("players" in here.list_tables()["TableNames"] and reached(here.describe_table(TableName="players")["Table"])):
                    if copy.poll() is not None:
                        raise RuntimeError("the copy ended by itself")
                    time.sleep(0.05)
                copy.kill()
            await_active(here, "players")

        def change(**request):
            here.update_table(TableName="players", **request)
            await_active(here, "players")

        want, last = (50, 1500), 1000
        if "--index" in sys.argv:
            copy_until(cluster.binary, last, lambda table: table.get("GlobalSecondaryIndexes"))
            if not control:
                change(GlobalSecondaryIndexUpdates=[{"Update": {"IndexName": "by-guild", **budget(4000)}}])
                want = 50, 4000
        elif "--earlier" in sys.argv:
            copy_until(os.environ["OLD"], 600, lambda table: writes(table) == 600)
            last = 600 if control else last
        else:
            copy_until(cluster.binary, 200, lambda table: writes(table) == 200)
            change(**budget(400))
            copy_until(cluster.binary, 200, lambda table: True)
            want = 50 + control, 1500
            change(**budget(want[0]))
        if command(cluster, *words, str(last))[0] != 0:
            raise RuntimeError("the copy didn't end")
        table = await_active(here, "players")
        got = writes(table), writes(table["GlobalSecondaryIndexes"][0])
        print("  write budgets of the table and its index: %s, and should be %s" % (got, want))
        return got != want


main(case)
