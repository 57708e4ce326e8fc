"""Random expressions, awkward keys and numbers, pages, batches and transactions through boto3, against a model, amid faults.

Each thread owns its partition keys, so every answer has one right value. A proxy loses one answer in 25.
--combine turns on shared reads and combined writes. --plant has the client repeat a write now and then, which must be caught.
--cut also closes a node's port for a while, and needs nft.
"""
import collections, decimal, operator, os, random, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from cut import heal
from rig import Cluster, Proxy, attempt, index, main, make_table
from wire import Faults

SCALARS = {
    "S": ["a", "a\0", "a\0\1", "ab", "b", "\0", "é", "\uffff", "😀", '"\\<\u2028', "a" * 200],
    "B": [b"\0", b"\0\0", b"\0\1", b"\0\xff", b"\1", b"\xff", b"\xff\xff", b"\xff\0", b"\xfe\xff"],
    "N": [Decimal(n) for n in "0 1 -1 1.2 -1.2 1.23 -1.23 10 -10 0.1 1e-130 -1e-130 9e125 -9e125".split() + ["9" * 38, "-" + "9" * 38]],
}
ORDERS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge, "=": operator.eq}
NAMES = ["a", "b", "c", "a.b", "é"]
pick, chance = random.choice, lambda p: random.random() < p


class Invalid(Exception):
    pass


# A value is (type, contents), and an absent one None.
def scalar(kind=None):
    kind = kind or pick("SNNB")
    return kind, pick(SCALARS[kind])


def value(depth=0):
    kind = pick(["S", "N", "N", "B", "SS", "NS", "BS", "BOOL", "NULL"] + ["L", "M"] * (4 - 2 * depth))
    if kind in SCALARS:
        return scalar(kind)
    if kind == "L":
        return kind, [value(depth + 1) for _ in range(random.randrange(4))]
    if kind == "M":
        return kind, {pick(NAMES): value(depth + 1) for _ in range(random.randrange(4))}
    return kind, frozenset(random.sample(SCALARS[kind[0]], pick([1, 2, 5]))) if len(kind) == 2 else kind == "NULL" or chance(0.5)


def convert(kind, contents, number, members, inner):
    if kind == "L":
        return [inner(v) for v in contents]
    if kind == "M":
        return {name: inner(v) for name, v in contents.items()}
    if len(kind) == 2:
        return members(map(number, contents) if kind == "NS" else contents)
    return number(contents) if kind == "N" else contents


def encode(v): return {v[0]: convert(*v, str, list, encode)}
def decode(v): return next((k, convert(k, c, Decimal, frozenset, decode)) for k, c in v.items())
def sent(item): return encode(("M", item))["M"]
def got(item): return decode({"M": item or {}})[1]
def rank(v): return v[1].encode() if v[0] == "S" else v[1]


def parts(v):
    return {} if not v else v[1] if v[0] == "M" else dict(enumerate(v[1])) if v[0] == "L" else {}


def at(item, path):
    v = ("M", item)
    for step in path:
        v = parts(v).get(step)
    return v


def project(v, paths):
    if () in paths:
        return v
    kept = {s: p for s, e in parts(v).items() if (below := [p[1:] for p in paths if p[0] == s]) and (p := project(e, below))}
    return kept and (v[0], kept if v[0] == "M" else list(kept.values()))


def projected(item, paths): return parts(project(("M", item), paths))


def rewrite(v, edits):
    if () in edits:
        return edits[()]
    steps = {p[0] for p in edits}
    if not v or v[0] != ("L" if isinstance(min(steps), int) else "M"):
        raise Invalid
    new = {**parts(v), **{s: rewrite(parts(v).get(s), {p[1:]: e for p, e in edits.items() if p[0] == s}) for s in steps}}
    new = {s: new[s] for s in sorted(new) if new[s]}
    return v[0], new if v[0] == "M" else list(new.values())


def need(kind, *values):
    if any(not v or v[0] != kind for v in values):
        raise Invalid


def total(a, b, sign):
    need("N", a, b)
    n = (a[1] + sign * b[1]).normalize()
    if n and (len(n.as_tuple().digits) > 38 or not -130 <= n.adjusted() <= 125):
        raise Invalid
    return "N", n


class Expressions:
    """Makes up the expressions of one request. Each comes with a function that evaluates it."""

    def __init__(self, like):
        self.like, self.names, self.values = like, {}, {}

    def placeholders(self):
        return {k: v for k, v in (("ExpressionAttributeNames", self.names), ("ExpressionAttributeValues", self.values)) if v}

    def constant(self, v):
        self.values[":v%d" % len(self.values)] = encode(v)
        return ":v%d" % (len(self.values) - 1)

    def spell(self, path):
        self.names.update({"#n" + s.encode().hex(): s for s in path if isinstance(s, str)})
        return "".join("[%d]" % s if isinstance(s, int) else ".#n" + s.encode().hex() for s in path)[1:]

    def path(self):
        path = (pick(NAMES),)
        while (v := at(self.like, path)) and v[0] in ("L", "M") and chance(0.7) or chance(0.02):
            path += (random.randrange(5) if v and v[0] == "L" else pick(NAMES),)
        return path

    def paths(self):
        def apart(p, q): return next((type(a) is type(b) for a, b in zip(p, q) if a != b), False)
        chosen = []
        for _ in range(pick([1, 2, 4])):
            path = self.path()
            if all(apart(path, other) for other in chosen):
                chosen.append(path)
        return chosen

    def condition(self, depth=0):
        if depth < 2 and chance(0.4):
            (a, f), (b, g), (c, h) = (self.condition(depth + 1) for _ in range(3))
            return "(%s) OR NOT (%s) AND (%s)" % (a, b, c), lambda it: f(it) or not g(it) and h(it)
        path, s, op = self.path(), scalar(), pick(list(ORDERS))
        same = at(self.like, path) or value()
        word, size = scalar(pick("SB")), random.randrange(4)

        def length(v): return len(v[1].encode("utf-16-le")) // 2 if v[0] == "S" else len(v[1])
        form, constants, test = pick([
            ("%s = %s", [same], lambda v: v == same),
            ("%s <> %s", [same], lambda v: v != same),
            ("%s IN (%s, %s)", [s, same], lambda v: v in (s, same)),
            ("%s " + op + " %s", [s], lambda v: v and v[0] == s[0] and ORDERS[op](rank(v), rank(s))),
            ("attribute_exists(%s)", [], bool),
            ("attribute_not_exists(%s)", [], operator.not_),
            ("attribute_type(%s, %s)", [("S", same[0])], lambda v: v and v[0] == same[0]),
            ("begins_with(%s, %s)", [word], lambda v: v and v[0] == word[0] and v[1].startswith(word[1])),
            ("contains(%s, %s)", [s], lambda v: v and (s in v[1] if v[0] == "L" else (v[0] == s[0] + "S" or v[0] == s[0] != "N") and s[1] in v[1])),
            ("size(%s) " + op + " %s", [("N", size)], lambda v: v and v[0] not in ("N", "BOOL", "NULL") and ORDERS[op](length(v), size)),
        ])
        return form % (self.spell(path), *map(self.constant, constants)), lambda it: test(at(it, path))

    def action(self, path):
        p, other, new, n, now = self.spell(path), self.path(), value(1), scalar("N"), (at(self.like, path) or value())[0]
        if now == "N" and chance(0.5):
            return "ADD", "%s %s" % (p, self.constant(n)), lambda it: total(at(it, path) or ("N", 0), n, 1)
        if now == "N":
            return "SET", "%s = if_not_exists(%s, %s) - %s" % (p, p, self.constant(("N", 1)), self.constant(n)), lambda it: total(at(it, path) or ("N", 1), n, -1)
        if len(now) == 2 and chance(0.8):
            members, (verb, op) = frozenset(random.sample(SCALARS[now[0]], 4)), pick([("ADD", operator.or_), ("DELETE", operator.sub)])

            def change(it):
                need(now, old := at(it, path) or (now, frozenset()))
                return (now, op(old[1], members)) if op(old[1], members) else None
            return verb, "%s %s" % (p, self.constant((now, members))), change
        if now == "L" and chance(0.7):
            return "SET", "%s = list_append(%s, %s)" % (p, self.constant(("L", [new])), p), lambda it: need("L", at(it, path)) or ("L", [new] + at(it, path)[1])
        if chance(0.2):
            return "REMOVE", p, lambda it: None
        if chance(0.2):
            return "SET", "%s = %s" % (p, self.spell(other)), lambda it: at(it, other) or need("", None)
        return "SET", "%s = %s" % (p, self.constant(new)), lambda it: new


class Player:
    def __init__(self, db, number, kinds, counts):
        self.db, self.table, self.kinds, self.counts, self.items = db, "model-" + kinds, kinds, counts, {}
        self.own = ("B", bytes([number]) + pick([b"\xff", b"\0"]))

    def check(self, what, request, answer, expected):
        self.counts[what] += 1
        if answer != expected:
            raise AssertionError("%s\n%r\n got %r\nwant %r" % (what, request, answer, expected))

    def key(self, sort): return {"pk": self.own, "sk": sort}
    def some_keys(self, n): return [(self.kinds[0], s) for s in random.sample(SCALARS[self.kinds[0]], n)]

    def new_item(self, sort):
        extras = {"x": scalar(self.kinds[1]), "g": self.own, "pad": ("S", "p" * pick([1, 1, 1, 4200])), **{name: value() for name in NAMES}}
        return {**self.key(sort), **{name: v for name, v in extras.items() if chance(0.8)}}

    def plan(self, sort):
        """Returns a write's kind, its request, its outcome, the item that it leaves, and the paths that it touches."""
        old, kind, paths = self.items.get(sort, {}), pick(["Put", "Put", "Delete"] + ["Update"] * 8), []
        e, request, outcome, new = Expressions(old), {"Key": sent(self.key(sort))}, "OK", {}
        if kind == "Put":
            new = self.new_item(sort)
            request = {"Item": sent(new)}
        elif kind == "Update":
            actions, x = {path: e.action(path) for path in e.paths()}, scalar(self.kinds[1])
            if chance(0.3):
                actions["x",] = ("REMOVE", "x", lambda it: None) if chance(0.3) else ("SET", "x = " + e.constant(x), lambda it: x)
            paths, verbs = list(actions), {a[0] for a in actions.values()}
            request["UpdateExpression"] = " ".join(v + " " + ", ".join(a[1] for a in actions.values() if a[0] == v) for v in verbs)
            try:
                if old or verbs - {"REMOVE", "DELETE"}:
                    new = rewrite(("M", old or self.key(sort)), {p: a[2](old) for p, a in actions.items()})[1]
            except Invalid:
                outcome = "ValidationException"
        if chance(0.4):
            request["ConditionExpression"], holds = e.condition()
            outcome = outcome if holds(old) else "ConditionalCheckFailedException"
        request.update(e.placeholders(), TableName=self.table, ReturnValuesOnConditionCheckFailure="ALL_OLD")
        return kind, request, outcome, new, paths

    def write(self):
        sort, = self.some_keys(1)
        (kind, request, outcome, new, paths), old = self.plan(sort), self.items.get(sort, {})
        returns = {"NONE": {}, "ALL_OLD": old}
        if kind == "Update":
            returns.update(ALL_NEW=new, UPDATED_OLD=projected(old, paths), UPDATED_NEW=projected(new, paths))
        request["ReturnValues"], call = pick(list(returns)), getattr(self.db, kind.lower() + "_item")
        if "--plant" in sys.argv and chance(0.02):
            attempt(call, **request)
        told, answer = attempt(call, **request)
        shown = {"OK": returns[request["ReturnValues"]], "ConditionalCheckFailedException": old}.get(outcome, {})
        self.check("write " + outcome, (request, old), (told, got(answer.get("Attributes") or answer.get("Item"))), (outcome, shown))
        if told == "OK":
            self.items[sort] = new

    def transact(self):
        plans = {sort: self.plan(sort) for sort in self.some_keys(pick([1, 2, 3]))}
        request = [{p[0]: p[1]} for p in plans.values()]
        told, answer = attempt(self.db.transact_write_items, TransactItems=request)
        codes = [{"OK": "None", "ValidationException": "ValidationError"}.get(p[2], "ConditionalCheckFailed") for p in plans.values()]
        reasons = ["None"] * len(plans) if told == "OK" else [r["Code"] for r in answer.get("CancellationReasons", [])] or answer
        if "TransactionConflict" not in reasons and "ThrottlingError" not in reasons:
            self.check("transaction " + told, request, reasons, codes)
        if told == "OK":
            self.items.update({sort: p[3] for sort, p in plans.items()})

    def batch(self):
        new = {sort: self.new_item(sort) if chance(0.8) else {} for sort in self.some_keys(4)}
        left = {self.table: [{"PutRequest": {"Item": sent(it)}} if it else {"DeleteRequest": {"Key": sent(self.key(s))}} for s, it in new.items()]}
        while left:
            left = self.db.batch_write_item(RequestItems=left)["UnprocessedItems"]
        self.items.update(new)

    def read(self):
        sorts = self.some_keys(3)
        e = Expressions(self.items.get(sorts[0], {}))
        paths = e.paths()
        options = dict(ProjectionExpression=", ".join(map(e.spell, paths)), TableName=self.table)
        gets = [{"Get": {"Key": sent(self.key(s)), **options, **e.placeholders()}} for s in sorts]
        answers = self.db.transact_get_items(TransactItems=gets)["Responses"] if chance(0.5) else [self.db.get_item(**g["Get"], ConsistentRead=True) for g in gets]
        self.check("read", gets, [got(a.get("Item")) for a in answers], [projected(self.items.get(s, {}), paths) for s in sorts])

    def query(self):
        name, partition, sort = pick([(None, "pk", "sk"), ("local", "pk", "x"), ("global", "g", "x")])
        kind, e, op = self.kinds[sort == "x"], Expressions(pick([{}, *self.items.values()])), pick(list(ORDERS))
        low, high = sorted([scalar(kind), scalar(kind)], key=rank)
        form, bounds, within = pick([
            ("", [], lambda v: True),
            (" AND %s %s %%s" % (sort, op), [high], lambda v: ORDERS[op](v, rank(high))),
            (" AND %s BETWEEN %%s AND %%s" % sort, [low, high], lambda v: rank(low) <= v <= rank(high)),
            (" AND begins_with(%s, %%s)" % sort, [low], lambda v: v.startswith(rank(low))),
        ][:3 if kind == "N" else 4])
        request, holds = dict(TableName=self.table, Limit=pick([1, 2, 50]), ScanIndexForward=chance(0.5), ConsistentRead=name != "global"), bool
        request["KeyConditionExpression"] = partition + " = " + e.constant(self.own) + form % tuple(map(e.constant, bounds))
        if chance(0.5):
            request["FilterExpression"], holds = e.condition()
        request.update(e.placeholders(), **({"IndexName": name, "Select": "ALL_ATTRIBUTES"} if name else {}))
        expected = [it for it in self.items.values() if partition in it and sort in it and within(rank(it[sort])) and holds(it)]
        expected.sort(key=lambda it: (rank(it[sort]), rank(it["sk"])), reverse=not request["ScanIndexForward"])
        deadline = time.time() + (30 if name == "global" else 0)
        while (found := [got(it) for page in self.db.get_paginator("query").paginate(**request) for it in page["Items"]]) != expected and time.time() < deadline:
            time.sleep(0.05)
        self.check("query " + (name or "table"), request, found, expected)

    def play(self, until):
        decimal.setcontext(decimal.Context(prec=400))
        try:
            while time.time() < until:
                pick([self.write] * 6 + [self.transact, self.transact, self.batch, self.read, self.query, self.query])()
        except AssertionError as wrong:
            print("WRONG", str(wrong).replace("p" * 4200, "p…")[:5000])
            return True


class FaultsAndCuts(Faults):
    def signal(self, fault):
        if "--cut" not in sys.argv or chance(0.5):
            return super().signal(fault)
        port = pick(self.cluster.members("node"))["address"].split(":")[1]
        rule = "table inet clients { chain in { type filter hook input priority 0; tcp dport %s drop; tcp sport %s drop; }; }" % (port, port)
        subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
        time.sleep(random.uniform(1, 4))
        heal()
        self.made["cut"] = self.made.get("cut", 0) + 1
        time.sleep(2)


def case(_):
    with Cluster("--nodes", "4", "--controls", "1", "--ceiling", "5000") as cluster:
        counts, tags = collections.Counter(), {"share-reads": "on", "combine-writes": "on"} if "--combine" in sys.argv else None
        proxy, shapes = Proxy(lambda: pick(cluster.routers), lambda *_: chance(0.04)), ["SB", "NS", "BN"]
        for kinds in shapes:
            make_table(cluster.client(), "model-" + kinds, ("pk", "sk"), {"pk": "B", "g": "B", "sk": kinds[0], "x": kinds[1]}, tags,
                       LocalSecondaryIndexes=[index("local", "pk", "x", projection="KEYS_ONLY")], GlobalSecondaryIndexes=[index("global", "g", "x")])
        players = [Player(cluster.client(address=proxy.address), n, shapes[n % 3], counts) for n in range(9)]
        reshaped = [{"TableName": "model-" + kinds, **more} for kinds in shapes for more in ({}, {"IndexName": "global"})]
        until = time.time() + float(os.environ.get("SECONDS_TO_RUN", 60))
        with FaultsAndCuts(cluster, reshaped, 1), ThreadPoolExecutor(len(players)) as pool:
            wrong = list(pool.map(lambda p: p.play(until), players))
        print(dict(counts))
        return any(wrong)


main(case)
