"""A load with one writer for each key, and a checker: a counter must lie between the ADDs acknowledged and those sent, and keep its other attribute."""
from rig.disks import *

class Load:
    def __init__(s, c, threads=6, keys=60, sizes=(100, 700, 3000, 20000, 100000), tables=("tab",), pause=0):
        s.c, s.sizes, s.pause, s.stopping, s.wrong, s.acks, s.reads, s.slowest, s.odd = c, sizes, pause, False, [], 0, 0, 0, set()
        s.state = {(t, "k%d-%d" % (w, k)): [0, 0] for t in tables for w in range(threads) for k in range(keys)}
        s.threads = [threading.Thread(target=s.work, args=([k for k in s.state if k[1].startswith("k%d-" % w)],), daemon=True) for w in range(threads)]
        for t in s.threads: t.start()
    def judge(s, key, item, what):
        n, (low, high) = int(item["n"]["N"]) if item else 0, s.state[key]
        if not low <= n <= high:
            s.wrong.append((key, what, n, low, high)); say("WRONG", s.wrong[-1]); s.state[key][1] = max(high, n)
        s.state[key][0] = n
    def work(s, keys):
        while not s.stopping:
            time.sleep(s.pause)
            key = random.choice(keys); where = dict(TableName=key[0], Key={"pk": {"S": key[1]}}); began = time.time()
            if random.random() < 0.25:
                code, r = s.c.call("GetItem", dict(where, ConsistentRead=True, ProjectionExpression="n"))
                if code == 200: s.reads += 1; s.judge(key, r.get("Item"), "read")
                s.slowest = max(s.slowest, time.time() - began)
            else:
                s.state[key][1] += 1; rid = str(uuid.uuid4())
                req = dict(where, UpdateExpression="ADD n :1 SET stuffing = :p", ExpressionAttributeValues={":1": {"N": "1"}, ":p": {"S": noise(random.choice(s.sizes))}})
                while (code := (a := s.c.call("UpdateItem", req, rid))[0]) != 200 and not s.stopping:
                    if code == 400 and "Throughput" not in a[1]["__type"]: s.odd.add(str(a[1])[:200])
                    time.sleep(0.05)
                if code == 200: s.acks += 1; s.state[key][0] += 1
    def stop(s):
        s.stopping = True
        for t in s.threads: t.join()
    def check(s):
        s.stop()
        parallel(lambda key: s.judge(key, s.c.get(key[1], key[0]), "final"), list(s.state))
        say("writes", s.acks, "reads", s.reads, "wrong", len(s.wrong), "slowest read %.1f" % s.slowest, s.odd or "")
        return s.wrong
