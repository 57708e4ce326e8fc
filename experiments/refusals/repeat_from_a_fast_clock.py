"""D204: a client's clock is 10 s fast. Its write is stored, a surge begins, and a proxy repeats the write 4 s later at the same router.
--control: the clock is right."""
from attempts import *


def run():
    c = Cluster(cflags=["--ceiling", "100"])
    c.create("scores", sk=True, budget=100)
    time.sleep(2)
    writes = {id: sign("PutItem", put("hot", id), sdk(id), skew=0 if CONTROL else 10) for id in [new_id() for _ in range(25)]}
    written = [id for id in writes if send(c, writes[id]).kind == "OK"]
    with Storm(c):
        time.sleep(4)
        throttled = {id for id in written if send(c, writes[id]).kind in THROTTLED}
    wrong = stored(c) & throttled
    log(len(wrong), "of", len(written), "stored writes were throttled")
    assert len(written) >= 10
    return wrong


main(run)
