"""A router and the locked table's nodes die among transfers between two tables. The deciding table is then deleted, and its nodes go for good.

Once the other nodes are back, their table must hold just the transfers that the deleted one held (P67). --plant=half adds another."""
from rig import *


def run():
    c = Cluster(nodes=9)
    locked, anchor = tables_apart(c)
    first, last, confirmed, end = hosts(c, locked), hosts(c, anchor), set(), time.time() + 2
    with ThreadPoolExecutor(1) as pool:
        pool.submit(transfer_until, c, (locked, anchor), end, confirmed)
        time.sleep(1.7)
        for n in [*first, "r0"]:
            c.p[n].kill()
    pmap(c.kill, [*first, "r0"])
    c.start("r0"), c.ready("r0")
    decided = {i["pk"]["S"] for i in c.scan(anchor)}
    c.call("DeleteTable", TableName=anchor)
    time.sleep(12)
    gone = anchor not in c.call("ListTables")["TableNames"]
    for n in last if gone else ():
        c.kill(n)
    for n in first:
        c.start(n)
    began = time.time()
    found = {i["pk"]["S"] for i in c.scan(locked)} | ({"half"} if PLANT else set())
    log("deleted meanwhile:", gone, "confirmed:", len(confirmed), "decided:", len(decided), "found:", len(found), "after %.1f s" % (time.time() - began))
    return found != decided or not confirmed <= found


main(run)
