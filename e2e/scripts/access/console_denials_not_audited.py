"""A read-only key asks the console for the cluster's state, and then tries a forged cookie. --control does the same with signed calls."""
import os, sys
from rig.access import *

def test(control):
    with Cluster() as c:
        a = c.admin
        g = a.new_key(["guest.*"], ["read"])
        cookie = g.send({}, json.dumps({"ID": g.key, "Secret": g.secret}).encode(), path="/console/session").headers["set-cookie"].split(";")[0]
        if control:
            print(g("DescribeCluster"), Client(a.addr, a.key, g.secret)("DescribeCluster"), sep="\n")
        else:
            for value in (cookie, cookie.replace(g.key, a.key)):
                print(g.send({"cookie": value}, b"{}", path="/console/calls/Heatsink.DescribeCluster"))
        time.sleep(2)
        if not c.grep("audit=session"): raise RuntimeError("the audit log was not found")
        print(*c.grep("audit="), sep="\n")
        print("files with a secret:", subprocess.run(["grep", "-rlF", "-e", a.secret, "-e", g.secret, "c/logs", "dev.log"], cwd=c.dir, capture_output=True, text=True).stdout.split())
        return not c.grep("audit=(denied|login|signature)")
main(test)
