"""Repeats a series of changes under their IDs and another access key, after control has lost its folder. None may apply again (P57).

--plant gives the repeats new IDs.
"""
from common import *


def go():
    c = Cluster(nodes=3, routers=1, controls=1)
    def administrator():
        k = c.must(".CreateAccessKey", {"Tables": ["*"], "Rights": ["admin"]})["AccessKey"]; return k["AccessKeyId"], signer(c, k["AccessKeyId"], k["SecretAccessKey"])
    (first_id, first), (_, second) = administrator(), administrator()
    calls = [("CreateTable", table("gone")), ("CreateTable", table("game")), ("UpdateTable", {"TableName": "game", "ProvisionedThroughput": units(7)}),
             ("CreateBackup", {"TableName": "game", "BackupName": "once"}), (".CreateBackupSet", {"BackupName": "all"}), (".CreateAccessKey", new_key()),
             ("DeleteTable", {"TableName": "game"}), ("DeleteTable", {"TableName": "later"})]
    def play(call, prefix):
        for i, (op, body) in enumerate(calls):
            outcome = until(lambda: {call(op, body, None, prefix + str(i))[0]} - RETRY, 20); assert outcome, op
            log(op, *outcome); time.sleep(1.5 * (call is first))
    def state():
        return ({t: describe(c, t).get("TableId") for t in ("gone", "game", "later")}, describe(c, "game").get("ProvisionedThroughput", {}).get("WriteCapacityUnits"),
                len(c.must("ListBackups", {})["BackupSummaries"]), len(c.must(".ListAccessKeys", {})["AccessKeys"]))
    play(first, "change-")
    c.must("DeleteTable", {"TableName": "gone"}); c.create("later"); c.create("game"); c.must(".RevokeAccessKey", {"AccessKeyId": first_id}); time.sleep(1)
    before = state(); go_back(c, None); time.sleep(6)
    play(second, "other-" if "--plant" in sys.argv else "change-"); time.sleep(2)
    after = state(); log(before, after)
    return after != before


main(go)
