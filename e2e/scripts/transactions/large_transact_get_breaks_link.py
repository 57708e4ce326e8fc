"""A TransactGetItems far over 4 MB, while two of its items are being written. --control leaves out the writer."""
import itertools, os, string, sys
from rig.access import *

def test(control):
    with Cluster(ceiling=10000) as c:
        a = c.admin
        a.table("big", sort="N", budget=40000)
        a.table("other", tags={"partitions": 6})
        names = ("".join(p) for p in itertools.product(string.ascii_letters, repeat=3))
        attrs = json.dumps({k: S("") for k in itertools.islice(names, 135000)}, separators=(",", ":"))[1:-1]
        for i in range(90):
            a.must("PutItem", ('{"TableName":"big","Item":{"pk":{"S":"a"},"sk":{"N":"%d"},%s}}' % (i, attrs)).encode())
        reader, done = a.new_key(["big"], ["read"]), threading.Event()
        others = [Bystander(a, ["other"]) for _ in range(8)]
        def write():
            for i in itertools.count():
                if control or done.wait(.1): return
                a("PutItem", TableName="big", Item={"pk": S("a"), "sk": N(90 + i % 2), "v": N(i)})
        threading.Thread(target=write, daemon=True).start()
        for _ in range(3):
            time.sleep(2)
            print(reader("TransactGetItems", TransactItems=[{"Get": {"TableName": "big", "Key": {"pk": S("a"), "sk": N(i)}}} for i in range(92)]))
        done.set()
        seen = [b.take() for b in others]
        print("another table:", sum(s["failed"] for s in seen), "of", sum(s["n"] for s in seen), "failed, slowest", max(s["max"] for s in seen))
        broken = c.grep("too large to send")
        print(*broken, sep="\n")
        return bool(broken)
main(test)
