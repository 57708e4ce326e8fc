"""Adds an operator's commands, and the loss of disks, to rig.transactions."""
import glob, os, shutil, signal, subprocess, sys, threading, time

from rig.transactions import KEY, SECRET, Cluster, N, S, add, main


def flag(p, name):
    for i, word in enumerate(p["argv"]):
        if word == name:
            return p["argv"][i + 1]
        if word.startswith(name + "="):
            return word.split("=", 1)[1]


def until(what, check, patience=40):
    end = time.time() + patience
    while not (got := check()):
        if time.time() > end:
            raise RuntimeError("gave up waiting until " + what)
        time.sleep(0.3)
    return got


class Site(Cluster):
    def __exit__(self, *_):
        marks = self.marks(*getattr(self, "procs", []))
        super().__exit__()
        for path in marks:
            os.remove(path)

    def marks(self, *procs):
        held = {os.path.realpath(fd) for p in procs if self.alive(p) for fd in glob.glob(f"/proc/{p['pid']}/fd/*")}
        return [path for path in held if path.startswith("/dev/shm/heatsink-")]

    def cli(self, *words):
        env = dict(os.environ, HEATSINK_ENDPOINTS=self.routers[0]["address"], HEATSINK_ACCESS_KEY=KEY, HEATSINK_SECRET_KEY=SECRET,
                   AWS_EC2_METADATA_DISABLED="true")
        done = subprocess.run([os.environ["HEATSINK"], *words], env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if os.environ.get("VERBOSE"):
            print(words, done.stdout, flush=True)
        return done.stdout

    def direct(self, command, *words):
        node = next(n for n in reversed(self.nodes) if self.alive(n))
        return self.cli(command, "--secrets", self.dir + "/c/secrets", node["address"], *words)

    def kill(self, *procs):
        for p in procs:
            self.signal(p, signal.SIGKILL)
        while any(map(self.alive, procs)):
            time.sleep(0.005)

    def start(self, *procs):
        time.sleep(0.3)
        for p in procs:
            self.restart(p)

    def wipe(self, *nodes):
        for n in nodes:
            shutil.rmtree(flag(n, "--dir"))

    def declare_lost(self, *nodes):
        for n in nodes:
            until("the node is lost", lambda: "is lost" in self.cli("declare-lost", "--yes", n["address"]))

    def salvage(self, table):
        until("the table is salvaged", lambda: "Salvaged" in self.direct("salvage", "--accept-loss", table))

    def healthy(self, table):
        until(table + " is healthy", lambda: all(p["Healthy"] for p in self.partitions(table)))

    def place(self, table, nodes):
        """Moves a table's only partition."""
        want = {n["address"] for n in nodes}

        def step():
            p = self.partitions(table)[0]
            have = set(p["Replicas"])
            for source, target in zip(sorted(have - want, key=self.zone), sorted(want - have, key=self.zone)):
                self.call("Heatsink.MovePartition", {"TableName": table, "PartitionId": p["Id"], "From": source, "To": target})
            return have == want and p["Healthy"]
        until(table + " has moved", step)

    def zone(self, address):
        return [n["address"] for n in self.nodes].index(address) % 3

    def read(self, table, pk):
        return self.call("GetItem", {"TableName": table, "Key": {"pk": S(pk)}, "ConsistentRead": True})


def orphan(c):
    """Leaves ann's purse locked by an acknowledged payment, whose deciding table has been salvaged. It needs six nodes."""
    (survivor, *doomed), sound = c.nodes[:3], c.nodes[3:]
    c.table("pool", budget=400), c.table("purses", budget=400)
    c.must("Heatsink.PrepareTable", {"TableName": "pool", "KeyPrefixes": [""], "Until": int(time.time()) + 600})
    c.place("pool", c.nodes[:3]), c.place("purses", sound)
    c.kill(survivor)
    pay = lambda key: c.transact([add("pool", "prize"), add("purses", key)], router=1)
    until("pool serves", lambda: pay("first").status == 200)
    for i in range(100):
        pay(f"p{i}")
    # The pause holds the decision back until the lock's nodes are dead.
    answers = []
    for n in doomed:
        c.signal(n, signal.SIGSTOP)
    payer = threading.Thread(target=lambda: answers.append(pay("ann")))
    payer.start()
    time.sleep(0.1)
    c.kill(*sound)
    for n in doomed:
        c.signal(n, signal.SIGCONT)
    payer.join()
    print("the payment:", answers[0])
    assert answers[0].status == 200
    c.kill(c.routers[1], *doomed)
    c.wipe(*doomed)
    c.start(c.routers[1], *c.nodes)
    c.salvage("pool")
    until("the lock is listed", lambda: '"ann"' in c.direct("settle-locks"))
