# H1200: a leader's guess from fast clocks stops its table's recovery until that time has come

**Found by** reasoning about [one clock for writes](../one-clock-for-writes.md). It is what is left of [D880](d880-no-restorable-time-until-a-lead-has-passed.md).

If no member of a group has the cluster's clock, its leader dates a write by their wall clocks. If most of those are ahead of where the clock then starts, timestamps lead it. The leader logs that, those seconds are refused, and `heatsink status` says until when. Transactions pass the lead on. If most of the cluster's clocks share the error, the clock starts ahead too, and `trust-clocks` ends it.

Dating such a write by the last timestamp would prevent it, but would misdate stream records after an ordinary power cut. Not tried: letting `trust-clocks` move the clock above every partition's timestamps, and add that to the lead.

**Test.** `TestWritesHaveTheRightDateSoonAfterAGuessThatWasAhead` is marked.
