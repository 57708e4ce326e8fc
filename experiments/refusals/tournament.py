"""A storm, with bystanders and clients that retry in several ways. No write that ended as throttled or unprocessed may be stored, and none
that was acknowledged may be missing. --faults kills and pauses nodes. --plant=loss deletes an item before the check."""
from attempts import *


def run():
    c = Cluster(3, 1, 2, cflags=["--ceiling", "200"])
    c.create("scores", sk=True, budget=400)
    fates, seen, took, done = {}, collections.defaultdict(collections.Counter), collections.defaultdict(list), threading.Event()

    def ask(who, op, body, headers):
        a = send(c, sign(op, body, headers), random.choice(c.routers))
        seen[who][a.kind] += 1
        took[who].append(a.took)
        return a

    def single(who, id):
        call, item = new_id(), put(id if who == "bystander" else "hot", id)
        for n in range(1, 2 if who in ("bystander", "first") else 5):
            headers = own(id) if who == "own" else {**own(id), **sdk(call, n)} if who == "own+sdk" else sdk(call, n)
            a = ask(who, "TransactWriteItems", dict(ClientRequestToken=id, TransactItems=[dict(Put=item)]), headers) if who == "token" else ask(who, "PutItem", item, headers)
            if a.kind == "OK":
                break
        fates[id] = True if a.kind == "OK" else False if a.kind in THROTTLED else None

    def batch(who, id):
        left = [dict(PutRequest=dict(Item=put(pk, f"{id}-{i}")["Item"])) for i, pk in enumerate([id, "hot", "hot", "hot"])]
        for _ in range(3):
            a = ask(who, "BatchWriteItem", dict(RequestItems=dict(scores=left)), sdk(new_id()) if who == "sdk batch" else own(id))
            rest = a.body.get("UnprocessedItems", {}).get("scores", []) if a.kind == "OK" else left
            for e in left:
                fates[e["PutRequest"]["Item"]["sk"]["S"]] = e not in rest if a.kind in ("OK", *THROTTLED) else None
            if not rest or who == "sdk batch" and a.kind not in ("OK", *THROTTLED):
                break
            left = left if who == "whole batch" else rest
            time.sleep(random.random() * 0.6)

    def work(who):
        while not done.wait(0.1):
            (batch if "batch" in who else single)(who, new_id())
    clients = [threading.Thread(target=work, args=[who], daemon=True) for who in ["bystander", "first", "sdk", "own", "own+sdk", "token", "sdk batch", "own batch", "whole batch"] * 2]
    for t in clients:
        t.start()
    time.sleep(3)
    with Storm(c, tuple(c.routers)):
        for turn in range(6):
            time.sleep(4)
            n = f"n{turn % 3}"
            if "--faults" in sys.argv and turn < 3:
                c.kill(n), time.sleep(1), c.start(n), c.ready(n)
            elif "--faults" in sys.argv:
                c.p[n].send_signal(signal.SIGSTOP), time.sleep(2), c.p[n].send_signal(signal.SIGCONT)
        done.set()
        for t in clients:
            t.join()
    for who in sorted(seen):
        times = sorted(took[who])
        log(f"{who:12} p50 {times[len(times) // 2] * 1e3:.0f} p99 {times[len(times) * 99 // 100] * 1e3:.0f} most {times[-1] * 1e3:.0f} ms", dict(seen[who]))
    if PLANT:
        c.call("DeleteItem", TableName="scores", Key=next(i for i in c.scan("scores") if fates.get(i["sk"]["S"])))
    there = stored(c)
    wrong = {id: fate for id, fate in fates.items() if fate is not None and fate != (id in there)}
    log(len(fates), "writes; wrong:", wrong)
    return wrong or max(map(max, took.values())) > 5


main(run)
