"""Imports files that repeat keys in many spellings, while the command is killed, loses its checkpoint, and meets paused routers (P56).

An index first rejects one line, and is then deleted. Every key must end with its last line. --plant changes an item afterwards.
"""
import contextlib, os, random, signal, subprocess, sys, threading, time
from exports import command, scan, write_export
from rig import Cluster, N, S, await_active, index, main, make_table

SPELLINGS = "%d", "%d.0", "%d0e-1", "0%d", "%dE0"


def case(_):
    dice, last = random.Random(os.environ.get("SEED", "1")), {}
    with Cluster("--nodes", "3", "--controls", "1", "--routers", "3") as cluster:
        db = cluster.client()
        budget = {"ProvisionedThroughput": {"ReadCapacityUnits": 12000, "WriteCapacityUnits": 12000}}
        make_table(db, "scores", keys=("pk", "sk"), types={"sk": "N", "guild": "S"}, GlobalSecondaryIndexes=[{**index("by-guild", "guild"), **budget}], **budget)
        for file in range(3):
            items = []
            for line in range(file * 8000, (file + 1) * 8000):
                player, round = "zoë%d" % (line if line == 9000 else dice.randrange(2000)), dice.randrange(1, 4)
                last[player, str(round)] = str(line)
                items.append({"pk": S(player), "sk": N(dice.choice(SPELLINGS) % round), "line": N(line), **({"guild": N(1)} if line == 9000 else {})})
            write_export(cluster, "export/%d" % file, items, tail="\n\r\n")
        words, paused = ["import", "scores", os.path.join(cluster.dir, "export")], []
        try:
            for run in range(8):
                with subprocess.Popen([cluster.binary, *words, "--cluster", cluster.file], cwd=cluster.dir, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as running:
                    time.sleep(dice.uniform(0.3, 1))
                    if run == 7:
                        paused.append(cluster.members("router")[dice.randrange(1, 3)]["pid"])
                        os.kill(paused[0], signal.SIGSTOP)
                        time.sleep(0.3)
                    running.kill()
                if run == 3:
                    if "by-guild" not in command(cluster, *words, patience=120)[1]:
                        raise RuntimeError("the index rejected nothing")
                    db.update_table(TableName="scores", GlobalSecondaryIndexUpdates=[{"Delete": {"IndexName": "by-guild"}}])
                    await_active(db, "scores")
                if dice.random() < 0.3:
                    with contextlib.suppress(FileNotFoundError):
                        os.remove(os.path.join(cluster.dir, "scores.import.json"))
            threading.Timer(10, os.kill, (paused[0], signal.SIGCONT)).start()
            status = command(cluster, *words, patience=150)[0]
        finally:
            for pid in paused:
                os.kill(pid, signal.SIGCONT)
        if "--plant" in sys.argv:
            db.put_item(TableName="scores", Item={**items[-1], "line": N(0)})
        time.sleep(3)
        stored = {(item["pk"]["S"], item["sk"]["N"]): item["line"]["N"] for item in scan(db, "scores")}
        print("  %d of %d keys have their last line" % (len(stored.items() & last.items()), len(last)))
        return status != 0 or stored != last


main(case)
