"""A player's inventory in Heatsink, through boto3. See ../README.md."""

import os
import uuid

import boto3
from boto3.dynamodb.conditions import Key

dynamodb = boto3.resource(
    "dynamodb",
    endpoint_url=os.environ.get("AWS_ENDPOINT_URL", "http://127.0.0.1:8000"),
    region_name="local",
)


def sign_an_id(model, params, **_):
    """boto3 doesn't sign its own request IDs. A router needs a signed one, unless it has TLS or --private-network."""
    if model.name != "TransactWriteItems":  # its ID is its token, which is always signed
        params["headers"]["X-Heatsink-Request-Id"] = str(uuid.uuid4())


dynamodb.meta.client.meta.events.register("before-call.dynamodb", sign_an_id)


def buy(table, player, thing, price):
    db, purse = table.meta.client, {"player": player, "thing": "gold"}
    pay = {
        "TableName": table.name,
        "Key": purse,
        "UpdateExpression": "SET amount = amount - :price",
        "ConditionExpression": "amount >= :price",
        "ExpressionAttributeValues": {":price": price},
    }
    receive = {"TableName": table.name, "Item": {"player": player, "thing": thing, "amount": 1}}
    try:
        db.transact_write_items(TransactItems=[{"Update": pay}, {"Put": receive}])
    except db.exceptions.TransactionCanceledException as cancelled:
        if cancelled.response["CancellationReasons"][0]["Code"] != "ConditionalCheckFailed":
            raise
        print(f"{player} can't afford a {thing}")
        return
    print(f"{player} buys a {thing}: {table.get_item(Key=purse, ConsistentRead=True)['Item']['amount']} gold left")


def inventory(table, player):
    query = {"KeyConditionExpression": Key("player").eq(player), "ConsistentRead": True}
    while True:
        page = table.query(**query)
        yield from (item["thing"] for item in page["Items"])
        if "LastEvaluatedKey" not in page:
            return
        query["ExclusiveStartKey"] = page["LastEvaluatedKey"]


def main():
    table = dynamodb.create_table(
        TableName="shop-python",
        KeySchema=[
            {"AttributeName": "player", "KeyType": "HASH"},
            {"AttributeName": "thing", "KeyType": "RANGE"},
        ],
        AttributeDefinitions=[
            {"AttributeName": "player", "AttributeType": "S"},
            {"AttributeName": "thing", "AttributeType": "S"},
        ],
        ProvisionedThroughput={"ReadCapacityUnits": 100, "WriteCapacityUnits": 100},
    )
    try:
        table.wait_until_exists(WaiterConfig={"Delay": 1})
        table.put_item(Item={"player": "ada", "thing": "gold", "amount": 100})
        buy(table, "ada", "sword", 60)
        buy(table, "ada", "shield", 50)
        print("ada has:", ", ".join(inventory(table, "ada")))
    finally:
        table.delete()


if __name__ == "__main__":
    main()
