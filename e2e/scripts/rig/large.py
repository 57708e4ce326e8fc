"""Adds large transactions and an SDK's retries to rig.losses."""
from rig.losses import *


def each(f, cases):
    return pmap(f, cases, len(cases))


def put(table, pk, kib, **more):
    return {"TableName": table, "Item": {"pk": S(pk), "padding": S("x" * (kib * 1024 - 200))}, **more}


def insist(attempt, tries):
    """Returns all the answers, up to the first that an SDK would not retry."""
    answers = [attempt()]
    while len(answers) < tries and (answers[-1].refusal or answers[-1].status in (0, 500)):
        time.sleep(min(2, int(answers[-1].headers.get("x-amz-retry-after", 100)) / 1000))
        answers.append(attempt())
    return answers


def brief(answers):
    return " ".join(f"{a.refusal or a.kind[:14]}/{a.took:.1f}" for a in answers)
