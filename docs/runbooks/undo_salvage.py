#!/usr/bin/env python3
"""undo_salvage.py keep|drop FILE: undoes that choice of "heatsink salvage", for the lines in FILE. See lost-partitions.md.

It needs boto3, AWS_ENDPOINT_URL and an access key. Nothing else may write these items while it runs. It is safe to run again."""
import base64
import json
import os
import sys
import uuid

import boto3


def comparable(value):
    """Takes DynamoDB's JSON, or what boto3 returns. It decodes binary values, as boto3 wants them, and sorts sets."""
    def raw(b):
        return base64.b64decode(b) if isinstance(b, str) else b
    (kind, v), = value.items()
    convert = {"B": raw, "BS": lambda v: sorted(map(raw, v)), "SS": sorted, "NS": sorted, "M": item, "L": lambda v: [comparable(e) for e in v]}
    return {kind: convert[kind](v) if kind in convert else v}


def item(attributes):
    return None if attributes is None else {name: comparable(value) for name, value in attributes.items()}


if len(sys.argv) != 3 or sys.argv[1] not in ("keep", "drop") or "AWS_ENDPOINT_URL" not in os.environ:
    sys.exit(__doc__)

changes = {}  # an item's first Before, and its last After
with open(sys.argv[2], encoding="utf-8-sig") as lines:
    for write in (json.loads(line) for line in lines if line.strip()):
        changes.setdefault((write["Table"], json.dumps(write["Key"], sort_keys=True)), write)["After"] = write["After"]

db = boto3.client("dynamodb", endpoint_url=os.environ["AWS_ENDPOINT_URL"], region_name="local")
db.meta.events.register("before-call.dynamodb", lambda params, **_: params["headers"].update({"X-Heatsink-Request-Id": str(uuid.uuid4())}))
skipped = 0
for (table, name), change in changes.items():
    key, before, after = item(change["Key"]), item(change["Before"]), item(change["After"])
    salvaged, wanted = (after, before) if sys.argv[1] == "keep" else (before, after)
    if salvaged == wanted:
        continue
    found = item(db.get_item(TableName=table, Key=key, ConsistentRead=True).get("Item"))
    if found == wanted:
        print(table, name, "is as wanted already")
    elif found != salvaged:
        print(table, name, "has been written since the salvage, and is left alone")
        skipped += 1
    elif wanted is None:
        db.delete_item(TableName=table, Key=key)
        print(table, name, "is deleted")
    else:
        db.put_item(TableName=table, Item=wanted)
        print(table, name, "is replaced")
sys.exit(1 if skipped else 0)
