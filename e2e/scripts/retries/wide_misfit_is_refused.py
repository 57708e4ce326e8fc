"""A transaction of 100 items, one of whose keys doesn't fit the table, must be cancelled. One client sends five a second. --control sends 5 items."""
from rig.cluster import *
def run():
    c = Cluster(); c.create("aaa", tags={"heatsink:partitions": "1"}); time.sleep(2); answers = []
    for pause in [2] * 3 + [.2] * 25:
        items = [dict(Delete=dict(TableName="aaa", Key=dict(pk=S(uuid.uuid4()) if i else N(0)))) for i in range(5 if CONTROL else 100)]
        try: c.once("TransactWriteItems", dict(ClientRequestToken=uuid.uuid4().hex, TransactItems=items))
        except Err as e: answers.append(e.status); last = e
        time.sleep(pause)
    log(answers, str(last)[:150]); return 503 in answers
main(run)
