"""batches_hold_up_other_calls.py CASE [--control]: plays one shape of load. It exits 1 if over 2% of any bystanders' items are refused, or if the case's own check fails."""
import os, sys
from rig.streams import *

T, CASES = "games", {}


def case(f):
    CASES[f.__name__.replace("_", "-")] = f


def setting(name, default): return type(default)(os.environ.get(name, default))


def batch_get(name, k, items, rate, **more):
    """k ends in a mark, whose number the other items repeat."""
    keys = [key(k if i == 0 else k.split("<")[0] + "<s>", f"slot{i}") for i in range(items)]
    return stream(name, "BatchGetItem", {"RequestItems": {T: {"Keys": keys, "ConsistentRead": True}}}, rate, Keep=True, Items=items, **more)


def left(row, items):
    if row["status"] != 200 or items == 1:
        return items * (row["status"] != 200)
    answer = json.loads(row["answer"])
    return len(answer.get("UnprocessedKeys", {}).get(T, {}).get("Keys", [])) + len(answer.get("UnprocessedItems", {}).get(T, []))


def judge(c, seconds, streams):
    """Streams whose names begin with "hot" may be refused, and all others are bystanders."""
    rows, harmed = c.play(seconds, streams), False
    show(rows)
    for name, items in {s["Name"]: s.get("Items", 1) for s in streams}.items():
        assert all(r["status"] in (200, 400, 503) and why(r) != "ValidationException" for r in rows[name]), name
        lost, asked = sum(left(r, items) for r in rows[name]), items * len(rows[name])
        if items > 1:
            print(f"{name}: {lost} of {asked} items refused")
        harmed |= not name.startswith("hot") and lost > max(2, asked / 50)
    return harmed, rows


@case
def modest_items(c):
    """One item of a key gets 2,500 writes a second, and 50 others 6 each. --control gives those 3 each."""
    c.table(T, 100, 4000, sort=True)
    return judge(c, 16, [put("hot header", T, "cup", 2500, s="header"), put("modest items", T, "cup", setting("RATE", 150 if CONTROL else 300), s="match<r50>", From=2)])[0]


@case
def flood_of_batches(c):
    """Fifteen keys are each read in a batch of 100 items every 1.5 s, on a budget of 400. --control asks as much in single reads."""
    c.table(T, 400, 100, sort=True)
    keys = setting("KEYS", 15)
    flood = get("hot keys", T, f"cup<r{keys}>", 1000, s="slot<r100>", From=3) if CONTROL else batch_get("hot keys", f"cup<c{keys}>", 100, 10, Burst=1, From=3)
    harmed, rows = judge(c, 20, [flood, get("new players", T, "p<u>", 30, s="a"), get("returning players", T, "q<r60>", 30, s="a"),
                                 batch_get("players' batches", "r<u>", 20, 1, Burst=1)])
    slow = {name: sorted(int(r["sent"]) for r in some if r["done"] - r["sent"] > 0.5) for name, some in rows.items()}
    print("seconds of the calls that took over 0.5 s:", slow)
    return harmed or sum(map(len, slow.values())) > 5


@case
def saved_inventory(c):
    """Every 2 s a new player saves 75 items in three batches, beside five hot keys. --control saves 25."""
    c.table(T, 100, 400, sort=True)
    puts = [{"PutRequest": {"Item": key("p<e2000>", "slot<u>")}} for _ in range(25)]
    return judge(c, 18, [put("hot keys", T, "cup<r5>", 800, s="a"),
                         stream("players", "BatchWriteItem", {"RequestItems": {T: puts}}, 0.5, Burst=1 if CONTROL else 3, Keep=True, Items=25, From=3)])[0]


@case
def thin_bystanders(c):
    """250 players write every 2 s throughout. After 15 s, 400 new keys write once a second each. --control leaves those out."""
    c.table(T, 100, 400)
    return judge(c, 32, [put("steady players", T, "q<r250>", 125), put("new players", T, "p<u>", 20)] + [put("hot crowd", T, "cup<r400>", 400, From=15)] * (not CONTROL))[0]


@case
def mixed_sizes(c):
    """One write in ten of 20 steady players is of 8 KiB, while the items of 100 other keys grow. --control leaves those small."""
    c.table(T, 100, 400)
    return judge(c, 32, [put("small writes", T, "q<r20>", 18), put("large writes", T, "q<r20>", 2, size=7500), put("new players", T, "p<u>", 20),
                         put("hot, before", T, "cup<r100>", 100, Until=15), put("hot, grown", T, "cup<r100>", 100, size=0 if CONTROL else 5500, From=15)])[0]


@case
def steady_index_keys(c):
    """600 writes a second feed 300 keys of an index with a budget of 200, and five others get 4 each. --control floods 5 keys."""
    c.table(T, 100, 2000, attrs=["g"], GlobalSecondaryIndexes=[{
        "IndexName": "by-group", "KeySchema": [{"AttributeName": "g", "KeyType": "HASH"}], "Projection": {"ProjectionType": "ALL"}, "ProvisionedThroughput": units(100, 200)}])
    hot = f"cup<r{setting('KEYS', 5 if CONTROL else 300)}>"
    return judge(c, 35, [put("hot index keys", T, "p<u>", setting("RATE", 600), size=setting("SIZE", 0), attrs={"g": S(hot)}, From=3, Until=15),
                         put("new index keys", T, "p<u>", 20, attrs={"g": S("solo<u>")}),
                         put("steady keys, in the flood", T, "p<u>", 20, attrs={"g": S("guild<r5>")}, Until=16),
                         put("steady keys, after it", T, "p<u>", 20, attrs={"g": S("guild<r5>")}, From=16, Until=25),
                         put("steady keys, 10 s after it", T, "p<u>", 20, attrs={"g": S("guild<r5>")}, From=25)])[0]


main(CASES[sys.argv[1]])
