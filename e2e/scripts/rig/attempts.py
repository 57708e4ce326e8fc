"""Adds single attempts, which can be signed now and sent later, and storms to rig.cluster."""
from rig.cluster import *
import multiprocessing

Attempt = collections.namedtuple("Attempt", "kind body took")
CONNECTIONS = Connections()
THROTTLED = ("hot-key", "table-budget", "partition-ceiling")


def sign(op, body, headers, skew=0):
    return signed("store", op, body, headers, at=time.time() + skew)


def send(c, request, router="r0"):
    """The answer's kind is OK, a refusal's reason, or an error's type."""
    a = CONNECTIONS.send(c.addr[router], *request)
    return Attempt(a.kind if a.ok else a.refusal or a.kind, a.body, a.took)


def put(pk, sk):
    return dict(TableName="scores", Item=dict(pk=S(pk), sk=S(sk)))


def stored(c):
    return {i["sk"]["S"] for i in c.scan("scores")}


class Storm:
    """About a thousand first attempts a second on the key "hot". Each has its own item, or routers would spare the others."""

    def __init__(self, c, routers=("r0",)):
        def work(router):
            while True:
                time.sleep(max(0, 0.016 - send(c, sign("PutItem", put("hot", new_id()), sdk(new_id())), router).took))
        self.process = multiprocessing.get_context("fork").Process(target=lambda: pmap(work, (routers * 16)[:16]), daemon=True)

    def __enter__(self):
        self.process.start()

    def __exit__(self, *_):
        self.process.kill()
        self.process.join()
