"""Adds a proxy that holds writes back to rig.machines and rig.attempts."""
import http.server
from rig.attempts import *
from rig.machines import *


def has(flag):
    return "--" + flag in sys.argv


class Holder:
    """Stands before a router. It keeps the calls of one kind, and passes the others on."""

    def __init__(self, c, operation):
        self.c, self.router, self.held, holder = c, c.addr["r0"], [], self

        class Proxy(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_):
                pass

            def do_POST(self):
                call = self.rfile.read(int(self.headers["content-length"])), dict(self.headers)
                if operation in self.headers["x-amz-target"]:
                    return holder.held.append(call)
                response, body = holder.forward(*call)
                self.send_response_only(response.status)
                for header in response.getheaders():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(body)

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def forward(self, body, headers):
        to = http.client.HTTPConnection(self.router, timeout=30)
        to.request("POST", "/", body, headers)
        response = to.getresponse()
        return response, response.read()

    def spawn(self, *command):
        self.c.addr["r0"] = f"127.0.0.1:{self.server.server_port}"
        process = self.c.spawn(*command)
        self.c.addr["r0"] = self.router
        return process

    def interrupt(self, *command):
        """Runs a command through the proxy, and kills it once a call is held."""
        process = self.spawn(*command)
        until(lambda: self.held, 40, "a write")
        time.sleep(.5)
        process.kill()
        process.wait()

    def release(self):
        return [self.forward(*call)[1][:200] for call in self.held]
