"""A transaction has a key that doesn't fit its table, and is cancelled. Another, whose key is wrong in another way, is sent under the same token.
With no fault, it must be rejected, not unknown. --committed: the first one fits and commits. --control gives the second its own token."""
from rig.cluster import *
def run():
    c = Cluster(); c.create("aaa", budget=2000)
    def ask(token, key):
        try: c.once("TransactWriteItems", dict(ClientRequestToken=token, TransactItems=[dict(Put=dict(TableName="aaa", Item=dict(pk=S("fits")))), dict(Delete=dict(TableName="aaa", Key=key))])); log(200); return 200
        except Err as e: log(e); return e.status
    committed = "--committed" in sys.argv
    assert ask("one", dict(pk=S(1) if committed else N(1))) == (200 if committed else 400); answers = []
    for _ in "123": time.sleep(1.2); answers.append(ask("two" if CONTROL else "one", dict(id=S(1))))
    return 500 in answers
main(run)
