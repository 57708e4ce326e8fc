"""An application repeats a transaction under its own X-Heatsink-Request-Id, and it applies twice.

The SDK makes up a new ClientRequestToken for each call, so both calls must be rejected. With the header's value for their token, they must apply once.
--control makes the same change with UpdateItem.
"""
from rig.sdk import Cluster, N, S, attempt, main, make_table


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        plain, db = cluster.client(), cluster.client()
        wallet = {"TableName": make_table(plain, "wallets"), "Key": {"pk": S("ada")}}
        plain.put_item(TableName="wallets", Item={"pk": S("ada"), "gold": N(100)})
        db.meta.events.register("before-call.dynamodb", lambda params, **_: params["headers"].update({"X-Heatsink-Request-Id": "purchase-17"}))
        payment = dict(wallet, UpdateExpression="ADD gold :price", ExpressionAttributeValues={":price": N(-30)})
        made_up = [] if control else [attempt(db.transact_write_items, TransactItems=[{"Update": payment}])[0] for _ in range(2)]
        print("with tokens that the SDK made up:", made_up)
        for _ in range(2):
            db.update_item(**payment) if control else db.transact_write_items(TransactItems=[{"Update": payment}], ClientRequestToken="purchase-17")
        gold = plain.get_item(**wallet, ConsistentRead=True)["Item"]["gold"]
        print("100 gold, less one purchase of 30 that was sent twice:", gold["N"])
        return gold != N(70) or any(kind != "ValidationException" for kind in made_up)


main(case)
