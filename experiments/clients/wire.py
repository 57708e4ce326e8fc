"""DynamoDB's protocol without an SDK, so that a test chooses each date, header and retry; and faults to go with it."""
import hashlib, hmac, http.client, json, os, random, signal, threading, time


def signed(cluster, address, call, body, headers=None, skew=0):
    """Returns the headers of a request. All of them are signed."""
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() + skew))
    fields = {"host": address, "x-amz-date": stamp, "content-type": "application/x-amz-json-1.0",
              "x-amz-target": call if "." in call else "DynamoDB_20120810." + call, **(headers or {})}
    names, scope = ";".join(sorted(fields)), stamp[:8] + "/local/dynamodb/aws4_request"
    text = "POST\n/\n\n%s\n%s\n%s" % ("".join("%s:%s\n" % f for f in sorted(fields.items())), names, hashlib.sha256(body).hexdigest())
    key = ("AWS4" + cluster.info["secret_key"]).encode()
    for part in [*scope.split("/"), "\n".join(["AWS4-HMAC-SHA256", stamp, scope, hashlib.sha256(text.encode()).hexdigest()])]:
        key = hmac.digest(key, part.encode(), "sha256")
    fields["authorization"] = "AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s" % (
        cluster.info["access_key"], scope, names, key.hex())
    return fields


class Wire:
    """One thread's connections to the routers."""
    RETRYABLE = ("NoAnswer", "InternalServerError", "ServiceUnavailable", "ProvisionedThroughputExceededException")

    def __init__(self, cluster):
        self.cluster, self.open = cluster, {}

    def once(self, call, request, headers=None, skew=0, timeout=20):
        """Returns the error's type, or "OK", and the answer."""
        address, body = random.choice(self.cluster.routers), json.dumps(request).encode()
        connection = self.open.setdefault(address, http.client.HTTPConnection(address, timeout=20))
        try:
            connection.request("POST", "/", body, signed(self.cluster, address, call, body, headers, skew))
            connection.sock.settimeout(timeout)
            answer = json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException):
            self.open.pop(address).close()
            return "NoAnswer", {}
        return answer.get("__type", "OK").split("#")[-1], answer

    def insist(self, call, request, headers=None, skew=0):
        deadline = time.time() + 90
        while time.time() < deadline:
            kind, answer = self.once(call, request, headers, skew)
            if kind not in self.RETRYABLE:
                return kind, answer
            time.sleep(0.05)
        raise RuntimeError("%s was never served: %s %s" % (call, kind, answer))


class Faults(threading.Thread):
    """Kills, stops and pauses one process at a time, and splits, merges and moves the tables' partitions."""

    def __init__(self, cluster, tables, gap):
        super().__init__(daemon=True)
        self.cluster, self.tables, self.gap, self.ending, self.made = cluster, tables, gap, threading.Event(), {}

    def run(self):
        wire = Wire(self.cluster)
        while not self.ending.wait(random.uniform(0, 2 * self.gap)):
            fault = random.choice(["kill", "term", "pause", "split", "split", "merge", "merge", "move", "move"])
            if self.reshape(wire, fault) if fault in ("split", "merge", "move") else self.signal(fault):
                self.made[fault] = self.made.get(fault, 0) + 1

    def signal(self, fault):
        member = random.choice(self.cluster.members("node") * 2 + self.cluster.members("router"))
        os.kill(member["pid"], {"kill": signal.SIGKILL, "term": signal.SIGTERM, "pause": signal.SIGSTOP}[fault])
        time.sleep(random.uniform(0.3, 2.5))
        if fault == "pause":
            os.kill(member["pid"], signal.SIGCONT)
            return True
        while os.path.exists("/proc/%d/exe" % member["pid"]):
            time.sleep(0.1)
        time.sleep(0.2)
        self.cluster.restart(member)
        time.sleep(1)
        return True

    def reshape(self, wire, fault):
        table = random.choice(self.tables)
        kind, answer = wire.once("Heatsink.DescribePartitions", table)
        if kind != "OK":
            return False
        p = random.choice(answer["Partitions"][fault == "merge":] or answer["Partitions"])
        others = [n["address"] for n in self.cluster.members("node") if n["address"] not in p["Replicas"]]
        call, more = {
            "split": ("SplitPartition", {"AtHash": "%016x" % random.getrandbits(64)}),
            "merge": ("MergePartitions", {"AtHash": p["FirstHash"]}),
            "move": ("MovePartition", {"PartitionId": p["Id"], "From": p["Leader"], "To": random.choice(others or [""])}),
        }[fault]
        kind, answer = wire.once("Heatsink." + call, {**table, **more})
        if kind != "OK" and "VERBOSE" in os.environ:
            print(call, kind, answer.get("message"))
        return kind == "OK"

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        lasted = self.is_alive()
        self.ending.set()
        self.join()
        print("faults:", self.made)
        if not lasted:
            raise RuntimeError("the faults ended early")
