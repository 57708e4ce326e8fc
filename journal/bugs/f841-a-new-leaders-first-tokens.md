# F841: a new leader gave its first tokens to hot keys

**Found by** tracing a failover that [took 341 ms](../the-routers-path.md#alone-on-an-idle-machine), where `aec8214f`'s had taken at most 112.

**It was no regression.** Both builds have a long tail if the leader is killed early in a surge. These are 18 runs each of `heatsink bench failover --runs 1 --warm-up 1s --fault-at 3s --surge 5s` on an idle machine, two at a time, before the fix:

| served again after, ms | least | median | most |
|---|--:|--:|--:|
| `aec8214f` | 76 | 188 | 618 |
| `7c705abd` | 58 | 163 | 300 |

**The time is not the election's.** Survivors knew of the crash after 12 to 25 ms, and as a rule every partition had a leader within 60. The figure is the longest wait of any bystander, and in all 18 runs of `7c705abd` most of that was a wait for tokens.
Those that we traced waited at the hot partition's ceiling of 500 a second, which a new leader begins with empty.

**Cause.** Two things queue there.

1. Busy keys are guaranteed a sixteenth of a limit, and one that has starved may draw half a second of that in advance. A new leader has served no key, so all seemed to have starved for ever. Nor had it met the 25 that show a crowd, which ends the guarantee.
   So 17 to 28 of its first tokens, or 35 to 55 ms of the ceiling, went to hot keys, ahead of the bystanders who had waited out the failover.
2. About 80 keys that the new leader takes for cold use nine tenths of the ceiling, so a queue drains slowly. Most are probably among the surge's mildest 200, which come two to seven times a second. For the first seconds those are only suspects, of which no router is told.

**Fix.** A key that routers know to be hot has starved for no longer than its partition has had this leader. It now gets 0 to 2 of those tokens, and in the test a bystander waits 2 ms, not 34.

**On real processes the gain is within the noise.** Twelve runs each as above, on a host that withheld much CPU, had a median of 208 ms without the fix (62 to 399), and 186 with it (24 to 478).

**What is left** is the second cause, which is a case of [F9](f9-bystanders-that-wait.md). The leader would have to pass its suspects on, to routers or to followers, before it fails.

On the way, seed 21000000013 once refused a bystander as `partition-ceiling` after 59 ms, with two nodes in trouble. Other changes have reshuffled it since. A replay showed that the partition had had one leader for 12 s, so it is not the case that this fix changes. Its requests were already taking up to 200 ms, and 13 were refused in one instant, the bystander among them. Why is not traced.

**Test.** `TestANewLeadersFirstTokensDoNotGoToHotKeys`.
