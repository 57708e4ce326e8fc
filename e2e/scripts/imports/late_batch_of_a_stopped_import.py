"""An import is killed while a proxy holds its batch, and is begun afresh without its checkpoint. The application then changes an item,
and the proxy passes the batch on. The change must stay. --control keeps the checkpoint."""
from rig.cluster import *
import gzip, http.server
def run():
    c = Cluster(); os.mkdir(c.dir + "/export"); router, held = c.addr["r0"], []
    with gzip.open(c.dir + "/export/a.json.gz", "wt") as f: print(json.dumps(dict(Item=dict(pk=S(1), gold=N(1)))), file=f)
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
    c.addr["r0"] = f"127.0.0.1:{proxy.server_port}"; first = c.spawn("import", "players", "export", "--partition-key", "pk"); c.addr["r0"] = router
    until(lambda: held, 30, "the batch"); first.kill(); first.wait()
    if not CONTROL: os.remove(c.dir + "/players.import.json")
    rc, out = c.cli("import", "players", "export", "--partition-key", "pk"); assert rc == 0, out
    assert not c.call("ListTagsOfResource", ResourceArn=c.desc("players")["TableArn"]).get("Tags")
    c.call("PutItem", TableName="players", Item=dict(pk=S(1), gold=N(2)))
    log("the late batch:", forward(*held[0])[1]); items = c.scan("players"); log(items)
    return items[0]["gold"] != N(2)
main(run)
