"""Cuts one router from control. It needs root and nft, and a network namespace of its own."""
import os, subprocess, time

GROUP = 22022


def prepare(cluster, router):
    """Restarts a router in a group by which the firewall knows its sockets."""
    os.kill(router["pid"], 9)
    time.sleep(0.5)
    router["argv"] = ["setpriv", "--regid", str(GROUP), "--keep-groups", *router["argv"]]
    cluster.restart(router)
    time.sleep(2)


def from_control(cluster, verdict="drop"):
    port = cluster.members("control")[0]["address"].split(":")[1]
    rule = "table inet clients { chain out { type filter hook output priority 0; meta skgid %d tcp dport %s %s; }; }" % (GROUP, port, verdict)
    subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)


def heal():
    subprocess.run(["nft", "delete", "table", "inet", "clients"], check=True)
