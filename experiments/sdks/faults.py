"""Runs load.cjs through nginx and HAProxy while routers, nodes and control are killed, stopped and paused, and partitions split and merge."""
import random
from balancers import *


def case(control):
    seconds, port = int(os.environ.get("SECONDS_TO_RUN", 120)), int(os.environ.get("PORT", 27000))
    with Cluster("--nodes", "4", "--routers", "3", "--controls", "1", "--merge-after", "10s") as c:
        db = c.client()
        tags = {"partitions": 3, **({"share-reads": "on", "combine-writes": "on"} if "--combine" in sys.argv else {})}
        make_table(db, "queues", ("pk", "sk"), {"sk": "N", "v": "N", "g": "S"}, tags,
                   LocalSecondaryIndexes=[index("local", "pk", "v", projection="KEYS_ONLY")], GlobalSecondaryIndexes=[index("global", "g", "v")])
        make_table(db, "counters", ("pk", "sk"), {"sk": "N"}, tags,
                   ProvisionedThroughput={"ReadCapacityUnits": 500, "WriteCapacityUnits": int(os.environ.get("BUDGET", 80))})
        proxies = [nginx(c, port + 10), nginx(c, port + 11, pooled=False), haproxy(c, port + 12)]
        load = subprocess.Popen(["node", os.path.join(os.path.dirname(os.path.abspath(__file__)), "load.cjs"), str(seconds), *proxies], env=c.env())
        c.extra.append(load)
        end, faults = time.time() + seconds, 0
        while time.time() < end and not control and load.poll() is None:
            time.sleep(random.uniform(0.5, 3))
            m = random.choice(c.info["processes"])
            kind = random.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP, signal.SIGSTOP, None])
            faults += 1
            if kind is None:
                c.command("split", random.choice(["queues", "counters", "queues/index/global"]), "--at", "%016x" % random.getrandbits(64))
                continue
            os.kill(m["pid"], kind)
            try:
                time.sleep(random.uniform(0.2, 3))
            finally:
                if kind == signal.SIGSTOP:
                    os.kill(m["pid"], signal.SIGCONT)
            if kind != signal.SIGSTOP:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(m["pid"], signal.SIGKILL)
                time.sleep(0.2)
                c.restart(m)
        print(faults, "faults", flush=True)
        if load.wait() not in (0, 3):
            raise RuntimeError("the load failed")
        return load.returncode == 3


main(case)
