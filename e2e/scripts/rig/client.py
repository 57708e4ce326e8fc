"""Signs one attempt of a call, and sends it. How a call is named and retried is part of a script's workload, and so is left to the caller."""
import functools, hashlib, hmac
from rig.core import *

AK, SK = "AKTESTOPS00000000001", "secret-secret-secret-secret-secret-00001"


def own(id=None): return {"x-heatsink-request-id": id or new_id()}
def sdk(call, attempt=1, most=10): return {"amz-sdk-invocation-id": call, "amz-sdk-request": f"attempt={attempt}; max={most}"}


def signed(host, op, body, headers, key=(AK, SK), at=None):
    """Returns a request's body and headers. An operation is DynamoDB's unless it has a prefix, as Heatsink.DescribeCluster does."""
    if isinstance(body, dict) and "ClientRequestToken" in body:  # that is a transaction's ID, and it may not have two
        headers = {name: value for name, value in headers.items() if name != "x-heatsink-request-id"}
    data, stamp = body if isinstance(body, bytes) else json.dumps(body).encode(), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(at))
    h = dict(sorted({"host": host, "content-type": "application/x-amz-json-1.0", "x-amz-date": stamp,
                     "x-amz-target": op if "." in op else "DynamoDB_20120810." + op, **headers}.items()))
    names, scope, sha = ";".join(h), stamp[:8] + "/local/dynamodb/aws4_request", lambda b: hashlib.sha256(b).hexdigest()
    canonical = "POST\n/\n\n" + "".join(f"{k}:{v}\n" for k, v in h.items()) + f"\n{names}\n{sha(data)}"
    mac = ("AWS4" + key[1]).encode()
    for part in scope.split("/") + [f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{sha(canonical.encode())}"]:
        mac = hmac.digest(mac, part.encode(), "sha256")
    return data, {**h, "authorization": f"AWS4-HMAC-SHA256 Credential={key[0]}/{scope}, SignedHeaders={names}, Signature={mac.hex()}"}


class Answer:
    """Its status is 0 if none came. Its kind is OK, NoAnswer, or an error's type."""

    def __init__(self, status, headers, raw, took):
        self.status, self.headers, self.raw, self.took = status, headers, raw, took
        self.ok, self.refusal = status == 200, headers.get("x-heatsink-refusal", "")

    @functools.cached_property
    def body(self): return json.loads(self.raw or b"{}")
    @property
    def kind(self): return "OK" if self.ok else self.body.get("__type", "?").split("#")[-1]
    @property
    def codes(self): return [r["Code"] for r in self.body.get("CancellationReasons", [])]
    def __repr__(self): return f"<{self.status} {self.took:.2f} s {self.refusal} {self.raw[:260].decode(errors='replace')}>"


class Connections(threading.local):
    """Keeps one connection to each address, for each thread and process."""

    def send(self, address, data, headers, timeout=20, path="/"):
        name, began = (os.getpid(), address), time.time()
        connection = self.__dict__.pop(name, None) or http.client.HTTPConnection(address, timeout=timeout)
        try:
            connection.request("POST", path, data, headers)
            response = connection.getresponse()
            answer = Answer(response.status, {k.lower(): v for k, v in response.getheaders()}, response.read(), time.time() - began)
        except (OSError, http.client.HTTPException) as e:
            connection.close()
            return Answer(0, {}, json.dumps({"__type": "NoAnswer", "message": repr(e)}).encode(), time.time() - began)
        self.__dict__[name] = connection
        return answer

    def call(self, address, op, body, headers, timeout=20, **signing):
        return self.send(address, *signed(address, op, body, headers, **signing), timeout)


def probe(address, path, timeout):
    """Returns the status and the text of a page such as /readyz. The status is 0 if no answer came."""
    try:
        connection = http.client.HTTPConnection(address, timeout=timeout)
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()
    except (OSError, http.client.HTTPException) as e:
        return 0, str(e)
