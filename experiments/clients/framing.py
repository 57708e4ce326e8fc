"""Sends requests of many sizes in every form of HTTP/1, with and without TLS, and checks each answer against a model.

The forms are pieces, pipelines, chunks, "Expect: 100-continue", HTTP/1.0 and hang-ups.
--plant repeats a write that was hung up on under a new ID, to show that the check can fail.
"""
import collections, concurrent.futures, json, os, random, socket, ssl, subprocess, sys, time, uuid, zlib
from rig import Cluster, N, S, main, make_table, read_message
from wire import Wire, signed

seen, wrong = collections.Counter(), []


def text():
    size = random.choice([random.randrange(200), random.randrange(200), random.randrange(15400, 16500), random.randrange(70000)])
    unit = uuid.uuid4().hex + random.choice(["", "", "\0\"\\é\u2028😀"])
    return (unit * (1 + size // len(unit)))[:size]


def frame(cluster, address, form, call, request, request_id):
    body = json.dumps(request, ensure_ascii=random.random() < 0.5, indent=random.choice([None, 1])).encode()
    fields = signed(cluster, address, call, body, {"x-heatsink-request-id": request_id})
    if form == "chunks":
        fields["Transfer-Encoding"], n = "chunked", random.randrange(100, 20000)
        body = b"".join(b"%x\r\n%s\r\n" % (len(body[i:i + n]), body[i:i + n]) for i in range(0, len(body), n)) + b"0\r\n\r\n"
    else:
        fields["Content-Length"] = len(body)
    if form == "expect":
        fields["Expect"] = "100-continue"
    fields["X-Padding"] = "x" * random.choice([1, 1, random.randrange(14000)])
    return ("POST / HTTP/1.%d\r\n%s\r\n" % (form != "old", "".join("%s: %s\r\n" % f for f in fields.items()))).encode() + body


def plan(key, model):
    """Returns a call, its request, and how to find the item in its answer."""
    name = {"TableName": "items", "Key": {"pk": S(key)}}
    return random.choice([
        ("UpdateItem", dict(name, AttributeUpdates={"n": {"Action": "ADD", "Value": N(1)}, "é\"😀": {"Value": S(text())}}, ReturnValues="ALL_NEW"),
         lambda a: a["Attributes"])] * 2 + [
        ("GetItem", dict(name, ConsistentRead=True), lambda a: a["Item"]),
        ("BatchGetItem", {"RequestItems": {"items": {"Keys": [name["Key"]], "ConsistentRead": True}}}, lambda a: a["Responses"]["items"][0]),
        ("TransactGetItems", {"TransactItems": [{"Get": name}]}, lambda a: a["Responses"][0]["Item"]),
        ("Query", {"TableName": "items", "ConsistentRead": True,
                   "KeyConditions": {"pk": {"ComparisonOperator": "EQ", "AttributeValueList": [S(key)]}}}, lambda a: a["Items"][0]),
    ] * (key in model))


def judge(model, key, request, found):
    if "AttributeUpdates" in request:
        count = int(model[key]["n"]["N"]) if key in model else 0
        model[key] = {"pk": S(key), "n": N(count + 1), "é\"😀": request["AttributeUpdates"]["é\"😀"]["Value"]}
    if found != model[key]:
        wrong.append("%.200s in place of %.200s" % (found, model[key]))
        model[key] = found


def converse(cluster, address, tls, keys, model, wire):
    host, port = address.split(":")
    stream = socket.create_connection((host, int(port)), timeout=12)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream = tls.wrap_socket(stream, server_hostname=host) if tls else stream
    unanswered, form = [], None
    with stream, stream.makefile("rb") as answers:
        while not unanswered and form != "old":
            form = random.choice(["plain"] * 12 + ["chunks", "chunks", "expect", "expect", "old", "hang-up"])
            calls = [(k, str(uuid.uuid4()), *plan(k, model)) for k in random.sample(keys, 1 if form == "old" else random.choice([1, 1, 2, 3]))]
            data = b"".join(frame(cluster, address, form, call, request, i) for _, i, call, request, _ in calls)
            cuts = [0, *sorted(random.choice([random.randrange(len(data)), len(data) - 1, random.randrange(30)]) for _ in range(random.randrange(4))), len(data)]
            for start, end in zip(cuts, cuts[1:]):
                stream.sendall(data[start:end])
                time.sleep(random.choice([0, 0, 0.001, 0.02]))
            for key, request_id, call, request, pick in calls:
                message = b"" if form == "hang-up" else read_message(answers)
                if message and message.startswith(b"HTTP/1.1 100"):
                    message = read_message(answers)
                if message is None:
                    raise ConnectionError("closed with no answer, in the form " + form)
                head, _, body = message.partition(b"\r\n\r\n")
                seen[form, head[9:12].decode()] += 1
                if message and b"X-Amz-Crc32: %d" % zlib.crc32(body) not in head:
                    wrong.append("a wrong checksum")
                if head[9:12] == b"200":
                    judge(model, key, request, pick(json.loads(body)))
                elif message and json.loads(body)["__type"].split("#")[1] not in Wire.RETRYABLE:
                    wrong.append("rejected: %s" % body)
                else:
                    unanswered.append((key, request_id, call, request, pick))
    for key, request_id, call, request, pick in unanswered:
        judge(model, key, request, pick(wire.insist(call, request, {"x-heatsink-request-id": request_id + "x" * ("--plant" in sys.argv)})[1]))


def client(cluster, routers, end):
    wire, model, keys = Wire(cluster), {}, [uuid.uuid4().hex for _ in range(6)]
    while time.time() < end:
        try:
            converse(cluster, *random.choice(routers), keys, model, wire)
        except OSError as e:
            return wrong.append("no answer: %r" % e)


def case(_):
    with Cluster("--nodes", "3", "--controls", "1", "--ceiling", "50000") as cluster:
        make_table(cluster.client(), "items", ProvisionedThroughput={"ReadCapacityUnits": 50000, "WriteCapacityUnits": 50000})
        certificate, key = cluster.dir + "/router.pem", cluster.dir + "/router.key"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=router", "-addext", "subjectAltName=IP:127.0.0.1",
                        "-out", certificate, "-keyout", key], check=True, capture_output=True)
        secure = cluster.members("router")[1]
        os.kill(secure["pid"], 9)
        time.sleep(0.5)
        secure["argv"] += ["--tls-cert", certificate, "--tls-key", key]
        cluster.restart(secure)
        time.sleep(3)
        routers = [(cluster.routers.pop(), ssl.create_default_context(cafile=certificate)), (cluster.routers[0], None)]
        end = time.time() + int(os.environ.get("SECONDS_TO_RUN", 60))
        with concurrent.futures.ThreadPoolExecutor(24) as pool:
            list(pool.map(lambda _: client(cluster, routers, end), range(24)))
    print(dict(seen), "%d wrong" % len(wrong), *wrong[:5], sep="\n")
    return bool(wrong)


main(case)
