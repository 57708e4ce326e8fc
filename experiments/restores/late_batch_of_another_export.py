"""An import is killed while a proxy holds its batch. Its checkpoint is deleted, and a newer export is imported. The table has the first one's tag.
The application then changes an item, and the proxy passes the batch on. The change must stay. --control imports the same export again."""
from rig import *
import gzip, http.server
def run():
    c = Cluster(); c.create("players"); router, held = c.addr["r0"], []
    for name, gold in dict(monday=1, tuesday=2).items():
        os.mkdir(f"{c.dir}/{name}")
        with gzip.open(f"{c.dir}/{name}/a.json.gz", "wt") as f:
            for pk in (1, 2): print(json.dumps(dict(Item=dict(pk=S(pk), gold=N(gold)))), file=f)
    def forward(body, headers):
        to = http.client.HTTPConnection(router, timeout=30); to.request("POST", "/", body, headers); r = to.getresponse(); return r, r.read()
    class Proxy(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        def log_message(s, *_): pass
        def do_POST(s):
            call = s.rfile.read(int(s.headers["content-length"])), dict(s.headers)
            if "BatchWriteItem" in s.headers["x-amz-target"]: held.append(call); return
            r, body = forward(*call); s.send_response_only(r.status)
            for header in r.getheaders(): s.send_header(*header)
            s.end_headers(); s.wfile.write(body)
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy); threading.Thread(target=proxy.serve_forever, daemon=True).start()
    c.addr["r0"] = f"127.0.0.1:{proxy.server_port}"; first = c.spawn("import", "players", "monday"); c.addr["r0"] = router
    until(lambda: held, 30, "the batch"); first.kill(); first.wait(); os.remove(c.dir + "/players.import.json")
    rc, out = c.cli("import", "players", "monday" if CONTROL else "tuesday"); log(rc, out)
    if rc == 1 and not CONTROL and "unfinished" in out: return False  # to refuse is safe
    assert rc == 0; log("tags:", c.call("ListTagsOfResource", ResourceArn=c.desc("players")["TableArn"]).get("Tags"))
    c.call("PutItem", TableName="players", Item=dict(pk=S(1), gold=N(3))); before = canon(c.scan("players"))
    log("the late batch:", forward(*held[0])[1]); after = canon(c.scan("players")); log(before, "became", after)
    return before != after
main(run)
