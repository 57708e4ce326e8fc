// An audit of purses, from their table's stream, through the AWS SDK for JavaScript and the poller dynamodb-stream. See ../README.md.
import { DynamoDB, waitUntilTableExists } from "@aws-sdk/client-dynamodb";
import { DynamoDBStreams } from "@aws-sdk/client-dynamodb-streams";
import DynamoDBStream from "dynamodb-stream";

const options = { endpoint: process.env.AWS_ENDPOINT_URL ?? "http://127.0.0.1:8000", region: "local" };
const client = new DynamoDB(options);
const TableName = "audit-javascript";

const { TableDescription } = await client.createTable({
  TableName,
  KeySchema: [{ AttributeName: "player", KeyType: "HASH" }],
  AttributeDefinitions: [{ AttributeName: "player", AttributeType: "S" }],
  ProvisionedThroughput: { ReadCapacityUnits: 200, WriteCapacityUnits: 200 },
  StreamSpecification: { StreamEnabled: true, StreamViewType: "NEW_AND_OLD_IMAGES" },
  // This poller begins each new shard at its end, and would miss what came before. So the shards must never change.
  Tags: [{ Key: "heatsink:stream-shards", Value: "1" }],
});
try {
  await waitUntilTableExists({ client, minDelay: 1, maxWaitTime: 60 }, { TableName });
  const purseOf = item => ({ player: item.player.S, gold: item.gold?.N });
  const poller = new DynamoDBStream(new DynamoDBStreams(options), TableDescription.LatestStreamArn, purseOf);
  let closed = false;
  poller.on("insert record", purse => console.log(`${purse.player} opens a purse with ${purse.gold} gold`));
  poller.on("modify record", (purse, old) => console.log(`${purse.player} goes from ${old.gold} to ${purse.gold} gold`));
  poller.on("remove record", purse => {
    console.log(`${purse.player} closes a purse with ${purse.gold} gold`);
    closed = true;
  });
  await poller.fetchStreamState(); // it reads on from here

  const player = { S: "ada" };
  await client.putItem({ TableName, Item: { player, gold: { N: "100" } } });
  await client.putItem({ TableName, Item: { player, gold: { N: "40" } } });
  await client.deleteItem({ TableName, Key: { player } });
  while (!closed) await poller.fetchStreamState();
} finally {
  await client.deleteTable({ TableName });
}
