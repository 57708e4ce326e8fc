"""Transfers run while a router and two nodes of five are killed, paused or cut off at once, so that anchors lose their majorities. Some are large, and backups are made meanwhile.
Every snapshot must add up, every account must end as the answers say, and no conflict may come within a second. --plant=lose forgets one commit."""
from look import *

ACCOUNTS, SECONDS = 16, int(os.environ.get("SECONDS_OF_LOAD", 150))


def run():
    c = Site(5, 1, 2)
    c.create("bank", budget=1500, tags={"heatsink:partitions": "12"})
    c.create("vault", budget=2000, tags={"heatsink:partitions": "8", "heatsink:reshape": "off"})
    c.fill("bank", [dict(pk=S(i), gold=N(0)) for i in range(ACCOUNTS)])
    end, record, wrong, answers = time.time() + SECONDS, [], [], collections.Counter()
    add = lambda i, n: dict(Update=dict(TableName="bank", Key=dict(pk=S(i)), UpdateExpression="ADD gold :n", ExpressionAttributeValues={":n": N(n)}))

    def attempt(body):
        answer = send(c, sign("TransactWriteItems", body, sdk(new_id())), random.choice(c.routers))
        kind = "conflict" if "TransactionConflict" in json.dumps(answer.body) else answer.kind  # which is not remembered
        answers[kind] += 1
        if kind == "conflict" and answer.took < 1:
            wrong.append(("an early conflict", answer))
        return kind

    def transfer(worker):
        while time.time() < end:
            (a, b), n, token = random.sample(range(ACCOUNTS), 2), random.randrange(1, 10**9), new_id()
            actions = [add(a, -n), add(b, n), dict(Put=dict(TableName="bank", Item=dict(pk=S(token))))]
            if doomed := random.random() < .2:
                random.choice(actions[:2])["Update"]["ConditionExpression"] = "attribute_not_exists(pk)"
            if worker == 0:
                actions += [dict(Put=dict(TableName="vault", Item=dict(pk=S(i), v=S("x" * 100_000)))) for i in range(4)]
            body = dict(ClientRequestToken=token, TransactItems=actions)
            record.append([body, a, b, n, doomed, attempt(body)])
            time.sleep(3 if worker == 0 else .12)

    def audit():
        gets = dict(TransactItems=[dict(Get=dict(TableName="bank", Key=dict(pk=S(i)))) for i in range(ACCOUNTS)])
        while time.time() < end:
            answer = send(c, sign("TransactGetItems", gets, {}), random.choice(c.routers))
            answers["snapshot " + answer.kind] += 1
            if answer.kind == "OK" and sum(int(r["Item"]["gold"]["N"]) for r in answer.body["Responses"]):
                wrong.append(("a snapshot doesn't add up", answer))
            time.sleep(.5)

    def back_up():
        while time.time() < end:
            outcome(c, "CreateBackup", _t=0, TableName="bank", BackupName="test")
            time.sleep(12)

    def faults():
        while time.time() < end - 8:
            time.sleep(3)
            victims, how = [random.choice(c.routers)] + random.sample(c.named("n"), 2), random.choice(["kill", "kill", "pause", "cut", "routers"])
            if how == "routers":
                victims, how = c.routers, "pause"
            for n in victims:
                c.cut(n) if how == "cut" and n[0] == "n" else c.p[n].send_signal(signal.SIGSTOP if how == "pause" else signal.SIGKILL)
            time.sleep(random.uniform(2, 5))
            how == "cut" and c.mend()
            for n in victims:
                c.start(n) if c.p[n].poll() == -signal.SIGKILL else c.p[n].send_signal(signal.SIGCONT)

    final = ("OK", "TransactionCanceledException")
    pmap(lambda f: f(), [audit, back_up, faults] + [lambda w=w: transfer(w) for w in range(12)], 15)
    assert not dead(c), dead(c)
    c.check()

    def settle(entry):
        if entry[5] not in final or random.random() < .1:
            again = until(lambda: (kind := attempt(entry[0])) in final and kind, 90, "a retry")
            if entry[5] in final and entry[5] != again:
                wrong.append(("a retry got another outcome", entry[1:], again))
            entry[5] = again

    pmap(settle, record, 3)
    committed = [entry for entry in record if entry[5] == "OK"][PLANT == "lose":]
    want = {str(i): 0 for i in range(ACCOUNTS)}
    for body, a, b, n, doomed, _ in committed:
        want[str(a)] -= n
        want[str(b)] += n
        want[body["ClientRequestToken"]] = 0
        doomed and wrong.append(("a false condition passed", a, b))
    got = {item["pk"]["S"]: int(item.get("gold", N(0))["N"]) for item in c.scan("bank")}
    wrong += [(key, want.get(key), got.get(key)) for key in {*want, *got} if want.get(key) != got.get(key)]
    log(len(committed), "of", len(record), "committed;", dict(answers))
    for line in wrong[:8]:
        log(line)
    return bool(wrong)


main(run)
