"""Control goes back to a copy of its catalog, with the nodes of any newer table down. No table or revocation may be denied.
Run it with e2e/scripts/run, by its absolute path."""
from rig.catalogs import *
def go():
    c = Cluster(nodes=9, routers=1, controls=1); healthy(c); r = c.routers[0]
    live, revoked, tables = {}, {}, {}; wrong = []; counts = collections.Counter()
    def key_():
        k = c.must(".CreateAccessKey", dict(new_key(), Comment=os.urandom(60).hex()))["AccessKey"]; live[k["AccessKeyId"]] = signer(c, k["AccessKeyId"], k["SecretAccessKey"])
    def revoke(): id = random.choice(list(live)); c.must(".RevokeAccessKey", {"AccessKeyId": id}); revoked[id] = live.pop(id)
    def make():
        t = "t-" + os.urandom(4).hex(); c.create(t, parts=1, budget=100); c.must("PutItem", {"TableName": t, "Item": key("a")}); tables[t] = True
    def drop():
        t = random.choice([t for t in tables if tables[t] and t != first]); c.must("DeleteTable", {"TableName": t}); assert until(lambda: c.status(t) == "ResourceNotFoundException", 60); tables[t] = False
    def restore():
        t = "t-" + os.urandom(4).hex(); c.must("RestoreTableFromBackup", dict(BackupArn=arn, TargetTableName=t)); assert until(lambda: c.status(t) == "ACTIVE", 90); tables[t] = True
    for _ in range(60): key_()
    for _ in range(10): make()
    first = next(iter(tables)); arn = c.must("CreateBackup", dict(TableName=first, BackupName="bbb"))["BackupDetails"]["BackupArn"]
    until(lambda: c.must("DescribeBackup", dict(BackupArn=arn))["BackupDescription"]["BackupDetails"]["BackupStatus"] == "AVAILABLE", 60)
    k = c.controls[0]; copies = []
    for round in range(8):
        k.sig(signal.SIGSTOP); sh(f"cp -a --sparse=always {k.dir} {k.dir}-{round}"); k.sig(signal.SIGCONT); copies.append(str(round))
        if len(copies) > 3: sh(f"rm -rf {k.dir}-{copies.pop(0)}")
        before = set(tables); did = [[restore], [], [make], [revoke], [], [restore], [drop], [make]][round]
        for f in did: f()
        new = [t for t in tables if t not in before and tables[t]]
        down = [c.at(a) for a in c.parts(new[0])[0]["Replicas"]] if new else random.sample(c.nodes, random.choice((2, 3)))
        to = copies[-2 if round == 4 else -1]
        kill(down + [r]); go_back(c, to, lambda: forget_marks(c, c.controls)); start([r]); ready([r], 8); time.sleep(4)
        def look(final):
            for (t, exists), s in zip(tables.items(), pmap(lambda t: c.status(t) if not final else describe(c, t)["TableStatus"], tables, 32)):
                counts[s] += 1
                if exists and s == "ResourceNotFoundException" or final and s != ("ACTIVE" if exists else "ResourceNotFoundException"): wrong.append((round, final, t, exists, s)); log("WRONG", wrong[-1])
            o, j = pmap(lambda _: c.call("ListTables", {}), [0])[0]
            if o == "ok" and {t for t in tables if tables[t]} - set(j["TableNames"]): wrong.append((round, "list")); log("WRONG", wrong[-1])
            get = lambda s: s("GetItem", {"TableName": first, "Key": key("a")})[0]
            for o in pmap(get, revoked.values()):
                if o == "ok": wrong.append((round, "revoked")); log("WRONG", wrong[-1])
            for o in pmap(get, list(live.values())[-4:]):
                if "Unrecognized" in o: wrong.append((round, "key")); log("WRONG", wrong[-1])
        free = [c.status("no-such-table") for _ in range(2)][1]; log(round, [f.__name__ for f in did], to, len(down), free)
        if r.get("/readyz")[0] == 200: look(False)
        start(down); assert ready(c.procs, 90); healthy(c); time.sleep(3); look(True)
    log(counts, wrong, crashed(c)); return wrong or crashed(c)
main(go)
