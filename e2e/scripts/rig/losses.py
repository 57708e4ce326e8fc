"""Adds an operator's commands, and the loss of disks, to rig.transactions."""
from rig.transactions import *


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
    def cli(self, *words):
        env = dict(os.environ, HEATSINK_ENDPOINTS=self.routers[0]["address"], HEATSINK_ACCESS_KEY=self.key[0], HEATSINK_SECRET_KEY=self.key[1])
        done = subprocess.run([BIN, *words], env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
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

    def salvage(self, table, *choice):
        until("the table is salvaged", lambda: "Salvaged" in self.direct("salvage", "--accept-loss", table, "--doubts", self.dir + "/doubts", *choice))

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
