"""Adds single attempts, which can be signed now and sent later, and storms to rig.cluster."""
import os, sys
from rig.cluster import *
import collections, multiprocessing, random

Answer = collections.namedtuple("Answer", "kind body took")
THROTTLED = ("hot-key", "table-budget", "partition-ceiling")


def new_id():
    return str(uuid.uuid4())


def sdk(call, attempt=1):
    return {"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={attempt}; max=10"}


def own(id):
    return {"x-heatsink-request-id": id}


def sign(op, body, headers, skew=0):
    data, stamp = json.dumps(body).encode(), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() + skew))
    h = dict(sorted({"host": "store", "content-type": "application/x-amz-json-1.0", "x-amz-date": stamp, "x-amz-target": "DynamoDB_20120810." + op, **headers}.items()))
    names, scope, sha = ";".join(h), stamp[:8] + "/local/dynamodb/aws4_request", lambda b: hashlib.sha256(b).hexdigest()
    canonical = "POST\n/\n\n" + "".join(f"{k}:{v}\n" for k, v in h.items()) + f"\n{names}\n{sha(data)}"
    key = ("AWS4" + SK).encode()
    for part in scope.split("/") + [f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{sha(canonical.encode())}"]:
        key = hmac.digest(key, part.encode(), "sha256")
    return data, {**h, "authorization": f"AWS4-HMAC-SHA256 Credential={AK}/{scope}, SignedHeaders={names}, Signature={key.hex()}"}


def send(c, request, router="r0"):
    """The answer's kind is OK, a refusal's reason, or an error's type."""
    name, began = (os.getpid(), router), time.time()
    conn = c.tl.__dict__.pop(name, None) or http.client.HTTPConnection(c.addr[router], timeout=20)
    try:
        conn.request("POST", "/", *request)
        r = conn.getresponse()
        body = json.loads(r.read())
    except (OSError, http.client.HTTPException):
        return Answer("NoAnswer", {}, time.time() - began)
    c.tl.__dict__[name] = conn
    return Answer("OK" if r.status == 200 else r.getheader("x-heatsink-refusal") or body["__type"].split("#")[-1], body, time.time() - began)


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
