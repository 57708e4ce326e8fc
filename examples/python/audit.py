"""An audit of purses, from their table's stream, through boto3. See ../README.md."""

import os
import time

import boto3

from shop import dynamodb

streams = boto3.client(
    "dynamodbstreams",
    endpoint_url=os.environ.get("AWS_ENDPOINT_URL", "http://127.0.0.1:8000"),
    region_name="local",
)


def describe(arn):
    """Returns a stream's shards, parents first, and its status."""
    shards, more = [], {}
    while True:
        page = streams.describe_stream(StreamArn=arn, **more)["StreamDescription"]
        shards += page["Shards"]
        if "LastEvaluatedShardId" not in page:
            return shards, page["StreamStatus"]
        more = {"ExclusiveStartShardId": page["LastEvaluatedShardId"]}


def follow(arn, places):
    """Yields every record, each item's in order, until the stream has been disabled and read to its end.

    places has each shard's last sequence number. Store it with the results, and pass it in again to resume.
    """
    iterators, ended = {}, set()
    while True:
        shards, status = describe(arn)
        listed = {shard["ShardId"] for shard in shards}
        if status == "DISABLED" and listed <= ended:
            return
        idle = True
        for shard in shards:
            name, parent = shard["ShardId"], shard.get("ParentShardId")
            if name in ended or (parent in listed and parent not in ended):
                continue
            if name not in iterators:
                start = {"ShardIteratorType": "TRIM_HORIZON"}
                if name in places:
                    start = {"ShardIteratorType": "AFTER_SEQUENCE_NUMBER", "SequenceNumber": places[name]}
                iterators[name] = streams.get_shard_iterator(StreamArn=arn, ShardId=name, **start)["ShardIterator"]
            page = streams.get_records(ShardIterator=iterators[name])
            for record in page["Records"]:
                places[name], idle = record["dynamodb"]["SequenceNumber"], False
                yield record
            iterators[name] = page.get("NextShardIterator")
            if iterators[name] is None:
                ended.add(name)
        if idle:
            time.sleep(0.25)


def audit(record):
    change = record["dynamodb"]
    player = change["Keys"]["player"]["S"]
    old, new = (change.get(image, {}).get("gold", {}).get("N") for image in ("OldImage", "NewImage"))
    if record["eventName"] == "INSERT":
        return f"{player} opens a purse with {new} gold"
    if record["eventName"] == "REMOVE":
        return f"{player} closes a purse with {old} gold"
    return f"{player} goes from {old} to {new} gold"


def main():
    table = dynamodb.create_table(
        TableName="audit-python",
        KeySchema=[{"AttributeName": "player", "KeyType": "HASH"}],
        AttributeDefinitions=[{"AttributeName": "player", "AttributeType": "S"}],
        ProvisionedThroughput={"ReadCapacityUnits": 200, "WriteCapacityUnits": 200},
        StreamSpecification={"StreamEnabled": True, "StreamViewType": "NEW_AND_OLD_IMAGES"},
    )
    try:
        table.wait_until_exists(WaiterConfig={"Delay": 1})
        arn = table.latest_stream_arn
        table.put_item(Item={"player": "ada", "gold": 100})
        table.put_item(Item={"player": "ada", "gold": 40})
        table.delete_item(Key={"player": "ada"})
        table.update(StreamSpecification={"StreamEnabled": False})  # so that this example ends
        for record in follow(arn, places={}):
            print(audit(record))
    finally:
        table.delete()


if __name__ == "__main__":
    main()
