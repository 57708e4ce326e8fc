"""D203: a first attempt is shed, and a proxy's other copy of it reaches the same router once the surge is over.
--control: the copy that is throttled says attempt=2."""
from rig.attempts import *


def run():
    c = Cluster(cflags=["--ceiling", "100"])
    c.create("scores", sk=True, budget=100)
    ids = [new_id() for _ in range(40)]
    with Storm(c):
        time.sleep(6)
        held = {id: sign("PutItem", put("hot", id), sdk(id)) for id in ids}
        throttled = [id for id in ids if send(c, sign("PutItem", put("hot", id), sdk(id, 2)) if CONTROL else held[id]).kind in THROTTLED]
    time.sleep(3)
    for id in throttled:
        send(c, held[id])
        time.sleep(0.03)
    wrong = stored(c) & set(throttled)
    log(len(wrong), "of", len(throttled), "throttled writes are stored")
    assert len(throttled) >= 10
    return wrong


main(run)
