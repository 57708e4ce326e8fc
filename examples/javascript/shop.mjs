// A player's inventory in Heatsink, through the AWS SDK for JavaScript. See ../README.md.
import { DynamoDB, paginateQuery, waitUntilTableExists } from "@aws-sdk/client-dynamodb";

const client = new DynamoDB({
  endpoint: process.env.AWS_ENDPOINT_URL ?? "http://127.0.0.1:8000",
  region: "local",
});
const TableName = "shop-javascript";

const key = (player, thing) => ({ player: { S: player }, thing: { S: thing } });

const holding = (player, thing, amount) => ({ ...key(player, thing), amount: { N: `${amount}` } });

async function buy(player, thing, price) {
  const purse = { TableName, Key: key(player, "gold") };
  const pay = {
    ...purse,
    UpdateExpression: "SET amount = amount - :price",
    ConditionExpression: "amount >= :price",
    ExpressionAttributeValues: { ":price": { N: `${price}` } },
  };
  const receive = { TableName, Item: holding(player, thing, 1) };
  try {
    await client.transactWriteItems({ TransactItems: [{ Update: pay }, { Put: receive }] });
  } catch (error) {
    if (error.CancellationReasons?.[0].Code !== "ConditionalCheckFailed") throw error;
    return console.log(`${player} can't afford a ${thing}`);
  }
  const left = await client.getItem({ ...purse, ConsistentRead: true });
  console.log(`${player} buys a ${thing}: ${left.Item.amount.N} gold left`);
}

async function inventory(player) {
  const query = {
    TableName,
    KeyConditionExpression: "player = :player",
    ExpressionAttributeValues: { ":player": { S: player } },
    ConsistentRead: true,
  };
  const things = [];
  for await (const page of paginateQuery({ client }, query)) {
    things.push(...page.Items.map((item) => item.thing.S));
  }
  return things;
}

await client.createTable({
  TableName,
  KeySchema: [
    { AttributeName: "player", KeyType: "HASH" },
    { AttributeName: "thing", KeyType: "RANGE" },
  ],
  AttributeDefinitions: [
    { AttributeName: "player", AttributeType: "S" },
    { AttributeName: "thing", AttributeType: "S" },
  ],
  ProvisionedThroughput: { ReadCapacityUnits: 100, WriteCapacityUnits: 100 },
});
try {
  await waitUntilTableExists({ client, minDelay: 1, maxWaitTime: 60 }, { TableName });
  await client.putItem({ TableName, Item: holding("ada", "gold", 100) });
  await buy("ada", "sword", 60);
  await buy("ada", "shield", 50);
  console.log("ada has:", (await inventory("ada")).join(", "));
} finally {
  await client.deleteTable({ TableName });
}
