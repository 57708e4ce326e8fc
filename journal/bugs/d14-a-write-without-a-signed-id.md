# D14: a captured write whose ID wasn't signed applied once for each copy

**How it showed.** boto3 adds its request ID after it has signed. Whoever saw one `ADD 1` could change or drop the ID and send it again, for 15 minutes. Three copies left 4.

**The cause.** The router took an ID that nothing vouched for. No router can tell such a copy from an honest write: two that are alike, and in one second, have the same signature.
So the signature can't be the ID either, or the second would be dropped in silence.

**The fix.** A router without TLS rejects a write that has no signed ID, and names the three ways out: TLS, a signed ID, or `--private-network`, by which the operator says that nobody can capture requests.
`dev`, the benchmarks' and the tests' clusters, and the examples in `deploy/` set the flag. The example for boto3 signs an ID, and was run against a router without the flag, as was plain boto3 to see it rejected.

**What it cost.** After an upgrade, plain boto3 and the AWS CLI can't write until the operator has chosen a way out. Reads, and changes to tables, are served as before.

**Tests.** `TestACapturedWriteWhoseIDWasNotSignedAppliesOnce` and `TestACapturedWriteWithAnUnsignedIDAppliesOnce`. The first expected the original to be served, and the second allowed that; both now demand that neither it nor a copy applies.
Also `TestEveryKindOfWriteNeedsASignedIDWhereItCanBeCaptured`, `TestAWriteWithoutASignedIDIsServedOnAPrivateNetwork` and `TestTLS`.

**Attacked.** The AWS SDKs for Go and JavaScript, boto3 and the AWS CLI all work with `dev`. Only reasoned: a request that is captured on its way to a router without the flag can be sent to one that has it, or TLS. So clients that sign no ID must never be pointed at an exposed port.
