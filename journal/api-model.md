# What other people's tools expect (D47 to D50, H36)

## The problem

Five small bugs had one cause: the outside of the store had been checked against the clients that we wrote, and those ask only for what we thought of.
OpenTofu waited for ever for a field that no test read. The SDK for Go lost its correction of a wrong clock at a header that we had left out on purpose.
So each was mended with its kind, by reading the source of truth for that kind.

## The API model

We printed the inputs, outputs and errors of our 24 calls from the model in botocore 1.43, and read the router against it.

| found | now |
|---|---|
| `DescribeTable` had no `WarmThroughput` (D49) | It gives the budgets in force |
| `DescribeContinuousBackups` of a missing table gave `ResourceNotFoundException`, which that call doesn't have | `TableNotFoundException` |
| `CreateTable` took no ARN as its name | It does |
| `UntagResource` with no `TagKeys`, or an empty key, succeeded | Rejected |
| A KMS key without `Enabled`, and a `StreamViewType` without a stream, were silently ignored | Rejected |
| No `x-amzn-RequestId`. The documents said that SDKs do without it. They do, but programs that log `ResponseMetadata['RequestId']` don't | Sent |
| No `Date`, but on failures to authenticate (D50) | On every answer, once the router has heard the cluster's time |

Left as they are: the backup status `DAMAGED` and the field `Problem`, which are ours; `ThrottlingReasons`, which doesn't tell the billing modes apart, since a router's copy of the billing may be old;
and `message` for `Message` in one error, which SDKs read either way.

Inputs were already safe by construction, since a field that nothing reads is rejected. Outputs were not, so `TestTheSDKForGo` now checks every successful answer against the SDK's own types, by reflection.
That finds a field or a value that the model lacks. It can't find one that a tool waits for, so `.ci/opentofu` runs the provider itself.

## On-demand budgets (D47)

AWS advises provisioning for an event and then switching to on-demand. That cut a budget of 5,000 to the default of 2,000.

| option | |
|---|---|
| A hidden floor beside the limit | Two more stored fields, and a budget that `OnDemandThroughput` doesn't explain |
| **The old budget becomes the table's own limit, if it is over the default** | Chosen. No new state, and the owner can see it and lower it |
| Always keep the old budget | A table of 5 units would stay at 5, though it had asked for no limit |

`DescribeTable` used to show the default budget as `OnDemandThroughput`. By the provider's source, Terraform would plan to remove such a block for ever, so it is now shown only for a table's own limits.
That plan is still to be expected for a table that kept a budget over the default, until its configuration names it (reasoned, not run).

## Flags given twice (D48)

The parser keeps the last value. Making `--around` a list would have mended one flag of about 200, so the root of the command line now rejects any single-valued flag that is repeated.
We guessed that nothing of ours repeated one. The launcher of test clusters did, to override its defaults, and now replaces them. Two equal values are rejected too, since the parser doesn't keep the first to compare.

## Other stores than S3 (H36)

| what differs | what it did | now |
|---|---|---|
| A key in a credentials file is replaced | Backups stuck until a restart | After a 400, 401 or 403 the credentials are read again, and the call is made once more |
| A bucket with a retention period wants a checksum | Backups stuck | `Content-MD5` on every upload, for Amazon too, which removed a special case |
| A store without `ListObjectsV2` answers with the older form: truncated, and with no token | **The first page was taken for the whole list** | An error |
| No `Last-Modified` | The year 1, so a restore would have held back no retry | An error |
| Deleting what is missing gives `NoSuchKey` | The deletion never ended | Success. A bare 404 still proves nothing |
| Folders are listed as objects | They were taken for files | Left out |
| Proxies rewrite `Accept-Encoding`, which the SDK signs, and strict stores reject its `x-id` | Every call would fail | Neither is sent, nor `Expect: 100-continue` |

Reading the credentials on a timer was the other option for the first. It leaves a gap, and has a constant.
Only the first two were reported. The rest come from what we know of such stores, and are tested against a stub. The bucket's own test also passed against MinIO (release of 2025-01-20). No cloud's store was tried.

## The conformance suite

At bf21d82 it had 12 requests that we accepted and DynamoDB rejects. Nine came from one rule: `UpdateItem` also limits what it writes, which is the touched top-level attributes, plus 3 bytes, 19 for each `SET`, 1 for each list index and 2 for each `REMOVE`.
The suite measured no `ADD` or `DELETE`, and we count them as a `SET`. The sum is taken only for an item within that many bytes of the limit. Of the 926 tests that we run, 726 passed before and 739 after.

### The run for 0.3

Start `heatsink dev`, and set `DYNAMODB_ENDPOINT`, `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`. **Without the endpoint, the suite aims at AWS.**
In `src/helpers.ts`, raise the budgets from 5 to 1,000. Then run `npx vitest run tests/tier1 tests/tier3 tests/tier2/{tags,ttl,backups,updateTable,transactions}`.

Of those 1,002 tests, 947 passed in the last run, 17 failed, and 38 skipped themselves. Of the 115 that `--tags-filter=transactions` selects, 110 pass, one of them only about two times in three.
Most that fail need a feature that is [not supported](../docs/compatibility.md#not-supported), or meet a [deliberate difference](../docs/compatibility.md#deliberate-differences). The others are:

| tests | why they fail |
|---|---|
| A key of the wrong type in `BatchWriteItem`; two bad enumerations in one `UpdateItem` | The request is rejected with the same type of error, in other words. |
| `UpdateItem`'s size limit through a nested path | It writes 400 KB to one key again and again, sometimes faster than the default ceiling allows. |
| Five transactions that store 400 KB in one item, and at times one that writes 3.5 MB | They need [a higher ceiling](../docs/transactions.md#cost) than the default. One also meets [a difference of a few bytes](../docs/transactions.md#differences-from-dynamodb). |
| At times, a `Scan` of a global index | It expects three entries, but waits for only two of them to appear. |
