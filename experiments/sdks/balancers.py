"""The rig of ../bugs/clients, with a real nginx or HAProxy in front of the routers."""
import os, socket, subprocess, sys, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../bugs/clients/rig"))
from rig import *


def listening(port):
    for _ in range(100):
        try:
            socket.create_connection(("127.0.0.1", port)).close()
            return "127.0.0.1:%d" % port
        except OSError:
            time.sleep(0.1)
    raise RuntimeError("the proxy didn't start")


def nginx(c, port, pooled=True, host="$http_host", routers=None):
    """It passes hang-ups on, and repeats no request that it has sent."""
    path = "%s/nginx-%d" % (c.dir, port)
    servers = "".join("server %s max_fails=0;" % r for r in routers or c.routers)
    temp = "".join("%s_temp_path %s-%s;" % (k, path, k) for k in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(path + ".conf", "w") as f:
        f.write(f"""daemon off; master_process off; pid {path}.pid; events {{ worker_connections 8000; }}
http {{ access_log off; client_max_body_size 16m; {temp}
  upstream routers {{ {servers} {"keepalive 256;" if pooled else ""} }}
  server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://routers; proxy_set_header Host {host};
    {'proxy_http_version 1.1; proxy_set_header Connection "";' if pooled else ""} }} }} }}""")
    c.extra.append(subprocess.Popen(["nginx", "-e", path + ".log", "-c", path + ".conf"]))
    return listening(port)


def haproxy(c, port, routers=None):
    """The same."""
    path = "%s/haproxy-%d.conf" % (c.dir, port)
    with open(path, "w") as f:
        f.write("global\n maxconn 4000\n nbthread 1\ndefaults\n mode http\n option abortonclose\n option redispatch 1\n"
                " timeout connect 5s\n timeout client 50s\n timeout server 50s\n"
                f"listen routers\n bind 127.0.0.1:{port}\n balance roundrobin\n http-reuse safe\n"
                + "".join(" server r%d %s\n" % r for r in enumerate(routers or c.routers)))
    c.extra.append(subprocess.Popen(["haproxy", "-db", "-q", "-f", path]))
    return listening(port)
