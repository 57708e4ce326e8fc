"""Twenty clients each make two transactions a second, on items that nobody else touches, but that share their partition keys.
Another router is paused for 1.5 s in a transaction on yet other items of those keys, and a backup begins.
The twenty must all be served. --control leaves the backup out."""
from rig import *
import collections, random
TABLES = ("guilds", "leagues")
def trade(c, member, router):
    c.once("TransactWriteItems", dict(TransactItems=[dict(Update=dict(TableName=t, Key=dict(pk=S("k"), sk=S(member)), UpdateExpression="ADD n :o", ExpressionAttributeValues={":o": N(1)})) for t in TABLES]), r=router)
def run():
    c = Cluster(routers=2); pmap(lambda t: c.create(t, True, 2000), TABLES); done, answers, slowest = threading.Event(), collections.Counter(), [0]
    def client(member, router, gap):
        while not done.wait(random.uniform(0, 2 * gap)):
            began = time.time()
            try: trade(c, member, router); answer = "ok"
            except Err as e: answer = str(e)[:150]
            if router == "r0": answers[answer] += 1; slowest.append(time.time() - began)
    pool = ThreadPoolExecutor(32)
    for i in range(20): pool.submit(client, i, "r0", .5)
    try:
        time.sleep(2); answers.clear()
        for _ in range(8):
            while True:  # until the pause has caught a lock, for which an eventual read waits 50 ms
                sent = pool.submit(trade, c, "other", "r1"); time.sleep(random.uniform(0, .004)); c.p["r1"].send_signal(signal.SIGSTOP); time.sleep(.02); began = time.time()
                for t in TABLES: c.once("GetItem", dict(TableName=t, Key=dict(pk=S("k"), sk=S("other"))))
                if time.time() - began > .045: break
                c.p["r1"].send_signal(signal.SIGCONT); sent.exception(); time.sleep(.05)
            for t in TABLES * (not CONTROL): c.once("CreateBackup", dict(TableName=t, BackupName="test"))
            time.sleep(1.5); c.p["r1"].send_signal(signal.SIGCONT); sent.exception(); time.sleep(.5)
    finally: done.set()
    log(dict(answers), "slowest %.2f s" % max(slowest)); return set(answers) != {"ok"}
main(run)
