"""D205: all in one second and under the application's own ID, a call is throttled, a proxy holds its second attempt, and a new call
is throttled. The held attempt then arrives. --control: the first call's first attempt never arrives. --token: as transactions."""
from attempts import *


def run():
    c = Cluster(cflags=["--ceiling", "100"])
    c.create("scores", sk=True, budget=100)

    def attempt(id, call, n):
        if "--token" in sys.argv:
            return sign("TransactWriteItems", dict(ClientRequestToken=id, TransactItems=[dict(Put=put("hot", id))]), sdk(call, n))
        return sign("PutItem", put("hot", id), {**own(id), **sdk(call, n)})

    def write(_):
        id, first, second = new_id(), new_id(), new_id()
        if CONTROL or send(c, attempt(id, first, 1)).kind in THROTTLED:
            held = attempt(id, first, 2)
            time.sleep(0.1)
            if send(c, attempt(id, second, 1)).kind in THROTTLED:
                time.sleep(0.2)
                send(c, held)
                return id
    with Storm(c):
        time.sleep(3)
        throttled = set(pmap(write, range(400))) - {None}
    wrong = stored(c) & throttled
    log(len(wrong), "of", len(throttled), "throttled writes are stored")
    assert len(throttled) >= 20
    return wrong


main(run)
