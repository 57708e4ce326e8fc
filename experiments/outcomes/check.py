"""Judges the record of load.py. Run by itself, it shows that each check fails on a spoiled record."""
import collections, copy

THROTTLED = "ProvisionedThroughputExceededException"


def decided(a):
    return a["kind"] == "OK" or a["kind"] == "TransactionCanceledException" and not denied(a)


def denied(a):
    """Reports whether an answer says that no attempt so far has had an effect, without being an outcome on record."""
    return a["kind"] in (THROTTLED, "ResourceNotFoundException") or any(r["Code"] == "TransactionConflict" for r in a["reasons"])


def check(calls, items):
    """Items has each surviving item's list of the calls that wrote it. Yields (check, call)."""
    writes = {t["id"]: t["writes"] for t in calls}
    for t in calls:
        counts = {k: items.get(k, []).count(t["id"]) for k in t["writes"]}
        applied = any(counts.values())
        if any(n > 1 for n in counts.values()):
            yield "twice", t
        if any(a["kind"] in ("ValidationException", "IdempotentParameterMismatchException") for a in t["tries"]):
            yield "sound call rejected", t
        last = [a for a in t["tries"] if all(b is a or b["end"] <= a["start"] for b in t["tries"])]
        if last and denied(last[0]) and applied:
            yield "denied but applied", t
        if t["batch"]:
            if last and last[0]["kind"] == "OK" and any((k in last[0]["left"]) == bool(n) for k, n in counts.items()):
                yield "wrong unprocessed items", t
            continue
        finals = [a for a in t["tries"] if decided(a)]
        if applied and not all(counts.values()):
            yield "half", t
        if counts and any((a["kind"] == "OK") != applied for a in finals):
            yield "wrong outcome", t
        if any(denied(b) and b["start"] > a["end"] for a in finals for b in t["tries"]):
            yield "outcome forgotten", t
        if any(a["kind"] != finals[0]["kind"] or t["whole"] and a["reasons"] != finals[0]["reasons"] for a in finals):
            yield "outcomes differ", t
        if t.get("reuse") in ("OK", "TransactionCanceledException"):
            yield "token reused", t
        for a in finals if t["whole"] else []:
            seen = {k: r["log"] for k, r in zip(t["keys"], a["reasons"]) if "log" in r}
            if any(log != items.get(k, [])[:len(log)] or any(o in seen and w not in seen[o] for w in log for o in writes.get(w, [])) for k, log in seen.items()):
                yield "reasons of no one moment", t


def self_test():
    def attempt(at, kind, reasons=(), left=()):
        return {"start": at, "end": at + .5, "kind": kind, "reasons": list(reasons), "left": left}

    def failed():
        return [{"Code": "ConditionalCheckFailed", "log": ["t"]} for _ in "ab"]

    def call(name, keys, *tries):
        return {"id": name, "keys": keys, "writes": keys, "batch": name == "b", "whole": True, "tries": list(tries)}
    sound = ([call("t", "ab", attempt(0, "OK")), call("u", "ab", *(attempt(i, "TransactionCanceledException", failed()) for i in (1, 2))),
              call("b", "cd", attempt(0, "OK", left="d"))], {"a": ["t"], "b": ["t"], "c": ["b"]})
    assert not list(check(*sound))
    for name, spoil in {
        "twice": lambda c, i: i["a"].append("t"),
        "sound call rejected": lambda c, i: c[0]["tries"].append(attempt(5, "ValidationException")),
        "denied but applied": lambda c, i: c[2]["tries"].append(attempt(5, THROTTLED)),
        "wrong unprocessed items": lambda c, i: i.update(d=["b"]),
        "half": lambda c, i: i.pop("a"),
        "wrong outcome": lambda c, i: [i[k].append("u") for k in "ab"],
        "outcome forgotten": lambda c, i: c[1]["tries"].append(attempt(5, THROTTLED)),
        "outcomes differ": lambda c, i: c[1]["tries"][1]["reasons"][0].update(Code="None"),
        "token reused": lambda c, i: c[1].update(reuse="OK"),
        "reasons of no one moment": lambda c, i: [a["reasons"][0].update(log=[]) for a in c[1]["tries"]],
    }.items():
        record = copy.deepcopy(sound)
        spoil(*record)
        assert name in dict(check(*record)), name
        print("caught:", name)


if __name__ == "__main__":
    self_test()
