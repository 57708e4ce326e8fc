// node load.cjs SECONDS ADDRESS...: a load through the stock JavaScript SDK, with its own IDs and retries, and its checker. Exits 3 for a wrong answer.
// Each queue has one writer, so its state is known but for writes whose last answer was a 5xx or none. Those may take effect at any later time.
// With PLANT=1 the client now and then takes a stored write for a throttled one, which must be noticed.
const { DynamoDBClient } = require("@aws-sdk/client-dynamodb"), { DynamoDBDocument } = require("@aws-sdk/lib-dynamodb");
const [seconds, ...addresses] = process.argv.slice(2), end = Date.now() + 1000 * seconds;
const below = n => Math.floor(Math.random() * n), pick = a => a[below(a.length)], sleep = ms => new Promise(r => setTimeout(r, ms));
const client = (address, requestTimeout, maxAttempts) => DynamoDBDocument.from(new DynamoDBClient(
  { endpoint: "http://" + address, maxAttempts, requestHandler: { requestTimeout, throwOnRequestTimeout: true } }));
const clients = addresses.flatMap(a => [40, 150, 600, 2000, 7000, 7000].map(t => client(a, t, 5))), patient = client(addresses[0], 8000, 30);
const counts = {}, count = k => counts[k] = (counts[k] || 0) + 1;
let wrongs = 0, serial = 0;
const wrong = (...what) => wrongs++ < 20 && console.log("WRONG", new Date().toISOString(), JSON.stringify(what));
const noEffect = ["ProvisionedThroughputExceededException", "TransactionCanceledException", "ConditionalCheckFailedException"];

async function call(name, input) {
  try {
    const out = await pick(clients)[name](input);
    count(name + (out.$metadata.attempts > 1 ? " retried" : " ok"));
    return { fate: process.env.PLANT && below(100) == 0 ? "no" : "yes", out, how: name };
  } catch (e) {
    const status = e.$metadata?.httpStatusCode, how = `${name} ${e.name} ${e.$metadata?.attempts}`;
    count(status >= 500 ? status : e.name);
    if (status < 500 && status != 200 && !noEffect.includes(e.name)) wrong("rejected", name, status, e.name, e.message);
    return { fate: noEffect.includes(e.name) ? "no" : "maybe", how, error: e };
  }
}

const queues = new Map(), additions = new Map(), pairs = [];
const allows = (s, v) => s ? s.v === v || s.late.includes(v) : v === undefined;
function note(queue, sk, v, r) {
  if (!queue.has(sk)) queue.set(sk, { v: undefined, late: [], log: [] });
  const s = queue.get(sk);
  s.log.push([v, r.fate, r.how]);
  if (r.fate == "yes") s.v = v; else if (r.fate == "maybe") s.late.push(v);
}
const add = (id, pk) => ({ TableName: "counters", Key: { pk, sk: id >> 8 }, UpdateExpression: "SET ids = list_append(if_not_exists(ids, :none), :id)",
  ExpressionAttributeValues: { ":none": [], ":id": [id] } });

async function worker(pk) {
  const queue = new Map(), TableName = "queues", Key = sk => ({ pk, sk });
  queues.set(pk, queue);
  let head = 0, tail = 0;
  const item = sk => ({ pk, sk, v: ++serial, g: "g" + below(50), pad: "x".repeat(below(20) ? 10 : 5000) });
  const near = () => below(6) ? head + below(tail - head + 1) : below(tail + 1);
  const check = (what, sk, v) => allows(queue.get(sk), v) || wrong(what, pk, sk, v, queue.get(sk));
  const steps = [
    async () => {
      const Item = item(near()), r = await call("put", { TableName, Item, ReturnValues: "ALL_OLD" });
      if (r.out) check("put's old item", Item.sk, r.out.Attributes?.v);
      note(queue, Item.sk, Item.v, r);
    },
    async () => {
      const sk = near(), r = await call("delete", { TableName, Key: Key(sk), ReturnValues: "ALL_OLD", ConditionExpression: "attribute_exists(v)" });
      if (r.out || r.error.name.startsWith("Conditional")) check("delete's old item", sk, r.out?.Attributes.v);
      note(queue, sk, undefined, r);
    },
    async () => {
      const writes = [], sk = w => w.PutRequest?.Item.sk ?? w.DeleteRequest.Key.sk;
      for (const [at, s] of queue) if (at < head && s.v !== undefined && writes.length < 5) writes.push({ DeleteRequest: { Key: Key(at) } });
      for (let n = below(10); n > 0 && head + 5 < tail; n--) writes.push({ DeleteRequest: { Key: Key(head++) } });
      for (let n = 1 + below(8); n > 0; n--) writes.push({ PutRequest: { Item: item(tail++) } });
      const r = await call("batchWrite", { RequestItems: { queues: writes } }), left = (r.out?.UnprocessedItems.queues || []).map(sk);
      for (const w of writes) note(queue, sk(w), w.PutRequest?.Item.v, left.includes(sk(w)) ? { fate: "no", how: "unprocessed" } : r);
    },
    async () => { const id = ++serial; additions.set(id, await call("update", add(id, below(2) ? "hot" : "c" + below(30)))); },
    async () => {
      const ids = [++serial, ++serial], Item = item(near());
      const r = await call("transactWrite", { TransactItems: [{ Put: { TableName, Item } }, { Update: add(ids[0], below(2) ? "hot" : pk) }, { Update: add(ids[1], "c" + below(30)) }] });
      note(queue, Item.sk, Item.v, r);
      ids.forEach(id => additions.set(id, r));
      pairs.push(ids);
      await query();
    },
    async () => {
      const sks = [...new Set([near(), near(), near()])];
      const r = below(2) ? await call("batchGet", { RequestItems: { queues: { Keys: sks.map(Key), ConsistentRead: true } } })
        : await call("transactGet", { TransactItems: sks.map(sk => ({ Get: { TableName, Key: Key(sk) } })) });
      if (!r.out) return;
      const got = r.out.Responses.queues || r.out.Responses.map(x => x.Item), left = r.out.UnprocessedKeys?.queues?.Keys || [];
      for (const sk of sks) if (!left.some(k => k.sk == sk)) check(r.how, sk, got.find(i => i?.sk == sk)?.v);
    },
    query,
  ];
  async function query() {
    const local = below(2), forward = !below(2), low = local || below(2) ? 0 : near(), got = new Map(), by = local ? "v" : "sk";
    const input = { TableName, ConsistentRead: true, ScanIndexForward: forward, Limit: pick([4, 20, undefined]), IndexName: local ? "local" : undefined,
      Select: below(2) ? "ALL_ATTRIBUTES" : undefined, KeyConditionExpression: `pk = :p AND ${by} >= :low`, ExpressionAttributeValues: { ":p": pk, ":low": low } };
    let last;
    do {
      const { out } = await call("query", input);
      if (!out) return;
      for (const i of out.Items) {
        if (last !== undefined && (forward ? i[by] <= last : i[by] >= last)) wrong("order", input, last, i[by]);
        last = i[by], got.set(i.sk, i.v);
      }
      input.ExclusiveStartKey = out.LastEvaluatedKey;
    } while (input.ExclusiveStartKey);
    for (const [sk, s] of queue) if (sk >= low && !(local && s.late.length)) check("query by " + by, sk, got.get(sk));
  }
  while (Date.now() < end) await pick(steps)(), await sleep(below(40));
}

async function scan(input) {
  const items = [];
  do {
    const out = await patient.scan(input);
    items.push(...out.Items), input.ExclusiveStartKey = out.LastEvaluatedKey;
  } while (input.ExclusiveStartKey);
  return items;
}

(async () => {
  await Promise.all(Array.from({ length: process.env.WORKERS || 40 }, (_, i) => worker("q" + i)));
  await sleep(15000);
  const stored = new Set();
  for (const i of await scan({ TableName: "counters", ConsistentRead: true }))
    for (const id of i.ids) stored.has(id) ? wrong("applied twice", id, additions.get(id).how) : stored.add(id);
  for (const [id, r] of additions) if (r.fate != "maybe" && stored.has(id) != (r.fate == "yes")) wrong("addition", id, r.fate, r.how);
  for (const [a, b] of pairs) if (stored.has(a) != stored.has(b)) wrong("half a transaction", a);
  const byKey = items => new Map(items.map(i => [i.pk + "/" + i.sk, i.v]));
  const table = byKey(await scan({ TableName: "queues", ConsistentRead: true }));
  for (const [pk, queue] of queues) for (const [sk, s] of queue) if (!allows(s, table.get(pk + "/" + sk))) wrong("at the end", pk, sk, table.get(pk + "/" + sk), s);
  for (const IndexName of ["local", "global"]) {
    const entries = await scan({ TableName: "queues", IndexName }), index = byKey(entries);
    if (entries.length != table.size || [...table].some(([k, v]) => index.get(k) !== v)) wrong("index differs", IndexName, entries.length, table.size);
  }
  console.log(JSON.stringify(counts), wrongs, "wrong");
  process.exit(wrongs ? 3 : 0);
})();
