"""The AWS SDK for PHP repeats an ID on each retry, but as aws-sdk-invocation-id, which routers don't read.

So a write whose answer is lost applies twice (P4). --control loses no answer.
With --strict the router lacks --accept-writes-without-id, as it does by default, and rejects every write (P118).
"""
import os, signal, subprocess, sys, time
from rig import Cluster, Proxy, S, main, make_table


def case(control):
    with Cluster("--nodes", "3", "--controls", "1", "--routers", "1") as cluster:
        db, strict, lost = cluster.client(), "--strict" in sys.argv, []
        make_table(db, "purses")
        if strict and not control:
            router = cluster.members("router")[0]
            os.kill(router["pid"], signal.SIGKILL)
            time.sleep(0.5)
            router["argv"] = [word for word in router["argv"] if "accept-writes-without-id" not in word]
            cluster.restart(router)
            db.get_item(TableName="purses", Key={"pk": S("ada")})

        def lose(request, _):
            print(" ", [line for line in request.decode().split("\r\n") if line.lower().startswith(("aws-sdk", "amz-sdk"))])
            lost.append(not (control or strict or lost))
            return lost[-1]

        program = os.path.join(os.path.dirname(os.path.abspath(__file__)), "add_one.php")
        told = subprocess.check_output(["php", program], env=cluster.env(Proxy(cluster.routers[0], lose).address), text=True)
        gold = db.get_item(TableName="purses", Key={"pk": S("ada")}, ConsistentRead=True).get("Item", {}).get("gold")
        print("  one call was told %.110s, and left %s" % (told, gold))
        return gold != {"N": "1"}


main(case)
