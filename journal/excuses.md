# Failures that had been excused

Each of these was known, and had been left untraced, skipped, or written into a check as an exception. The [missed split](missed-splits.md) has a page of its own.

## Seed 731882: no write to a quiet key for 1.76 s

A cut took a second to notice, because the node had been cut off 13 s earlier and so no longer counted as punctual. The new leader's ceiling starts empty, and the partition ran at 83% of it.
Within 100 ms, 80 retries for a dozen keys were waiting. The leader had no evidence against any, so they queued by age, and the quiet key's write waited 0.63 s behind them all.

| tried | result |
|---|---|
| Start the ceiling full after an outage | Only reasoned. The old leader may be serving eventual reads from its own, so the two would pass the ceiling |
| Ordinary keys take turns | Only reasoned. A backlog would then fall on the busiest steady keys alone, until they were refused |
| A key's later requests queue half a second later | Seed 36 failed: the quiet key's own second write was put back |
| 100 ms later for each that it has waiting | Behind a standing backlog, steady keys got 48 turns where 56 are the least that is fair |
| **A key's requests queue at least 40 ms apart**, the pace of the busiest steady key, and at most half a second late | Steady keys lose nothing |

Of 1,417 seeds with one fault at a time, those whose longest gap was over:

| | 1.2 s | 1.3 s | 1.4 s | 1.5 s |
|---|--:|--:|--:|--:|
| by age | 79 | 24 | 7 | 3 |
| 100 ms for each | 40 | 6 | 1 | 1 |
| 40 ms apart | 64 | 6 | 2 | 1 |

The one that was left (3073, 1.52 s) was [taken up later](failing-seeds.md#a-key-that-keeps-asking-a-new-leader). There a move handed the partition on a quarter of a second after the failover, and the quiet key's writes, which that check never retries, were still waiting. The story is `TestRetriesAfterAFailoverDoNotHoldUpAnotherKey`.

## Seed 7000731258: a second snapshot

The rebuild was declared over when the follower was three entries short. Those had been applied, so the leader had to read them back, and that one read stalled for half a second.
By then the follower was further behind than the log is kept for one that is merely away. A rebuild now lasts until the follower needs no more reads.
The story is `TestASlowReadAtTheEndOfAReplayCostsNoSecondSnapshot`.

## The large rebuild under the race detector

There the test's writes are many times what the machine can take. Once overload itself had been mended the rebuild still failed
in one run of three on four cores, for two reasons that a busy leader would meet anywhere:

- A replay read 64 KiB at a time, and each read waited in the leader's queues. So the busier the leader, the slower the replay, while the writes went on. A read now takes in twice what was logged during the last,
  and the last entries stay in memory. The story is `TestAReplayGainsOnABusyLeadersWrites`: its follower had reached entry 52 of 435.
- On a late network, old entries are paced. A replay that loses ground costs another whole snapshot, so it no longer is.

With the first change alone it failed once in one run. With both, it ended in 32 s and 52 s, but in the second run routers had too little CPU to answer in 5 s: the test's client sends each refused item ten times.
So under the race detector the test now writes a quarter as fast to a partition four times as large. That is 80 MiB during the rebuild, against 69 without the detector.

The test ignored its large writes' errors. It now wants more of them acknowledged during the rebuild than a leader keeps anyway, and reads every item back.

## A storm that was held, and then refused

A router holds up to 50 requests of one key through a failover, and takes the 51st for a flood. The leader took the 50th for one. Its count fades with time, so that showed only if all 50 arrived
in one turn, before anything had been minted: once in 25 runs. The key was then hot, and might not wait the few milliseconds for its tokens. The story is `TestWhatARouterHeldIsServedByANewLeaderThatHasRoom`.

## What the torture excused

Any 503 was excused during any fault and for 5 s after it, which in a full run covered 137,574 of 141,537 bystanders' attempts. The test bed now records when each process was out and each link cut,
and the rig where each partition was. A bystander may be refused only if its own partition had no majority, or its own router was out or cut from it, then or in the 2 s before. The loss of one replica excuses nothing.

Two runs of every fault, at ceilings of 500 and 60, passed the new check, and so did 20 light runs on two cores.
A third full run (seed 2404) refused 132 bystanders of sound partitions as `busy`: requests that waited for another partition's majority had filled their node's window at the routers.
Once such requests no longer counted against the window, that seed passed.

At c80e2ca `TestTorture` failed on two cores when a router that had been paused let its backlog go, and bystanders were throttled as `table-budget`.
A router's window now refuses some of such a backlog as `busy`, and that seed, with the fault 13 times, throttled none. But that [had not mended it](#backlogs-that-displaced-bystanders).

The new check's first alarm was its own mistake. A node with an empty disk says that it is ready at once, though it counts for nothing until it has been refilled.

## Outages that no longer outlasted an ID

A signed write's ID now lives 26 minutes, and the long outages lasted under 12. The simulation didn't sign its writes, so it hadn't noticed. It does now, and both outages take their length from the store's constant.
With the partition's clock made to run through a stall, none of 20 seeds fails at the old length, and 19 do at the new.

**The torture's long outage was run once at its new length (seed 2403), and failed.** No write was lost or doubled. But as the five nodes woke, 1,684 answers took over 5 s, and 339 bystanders were refused
more than 2 s after the nodes were ready. All was served again after 10 s. Its two cores were shared with another torture just then, which may be the whole cause. That is not shown, and it has not been run again.

## A siege that starved the network

On two cores `TestStrangersCannotFillARoutersMemory` saw ordinary writes refused as `busy`. Its 600 senders ran in the test's process, and so did the relays between the members, which then held every message for up to seconds.
The test cuts no link, so it now runs without relays. Its siege and its assertions are the same.

## Asks that multiplied

The same run of the suite hung in `TestNoScheduleOverspends` (`-rapid.seed` 0x9797c0b20849ac6a). An account may send one ask to several nodes, and each answer let it ask again, counting from the ask that was answered.
On a network slower than that gap, every round trip multiplied the asks, and those of an account in debt have no other bound. The gap now counts from the last ask. The test is `TestLateAnswersDoNotMultiplyAsks`.

## Backlogs that displaced bystanders

An independent check failed two runs of the torture in which an old backlog cost later bystanders their service.

- **Seed 7103, `pause-leader-and-router` for 150 s.** A woken router let about 1,000 writes go. Its window opens by steps, so the leaders' queues kept growing, and were taken for standing ones.
  Bystanders of sound routers were then refused within 10 ms. Some were told `busy`, probably by the same rule while the budget counted as impaired; that is only reasoned.
- **Seed 7303, three outages of every node for 20 s, at a ceiling of 60** (the check's own fault, which isn't in the torture). Routers held 4 s of requests, which went first for being oldest and took the whole budget for 4 s.
  A bystander that came twice was a suspect, and got nothing meanwhile.

Each row adds to the one above, and was run once.

| violations | 7103 | 7303 |
|---|--:|--:|
| the check's runs, at 19628ef | 63 | 20 |
| ca400fb | 9 | 13 |
| A queue that holds a backlog isn't judged. A woken router says how long it slept. What has waited 2 s takes only spare tokens | 0 | 14 |
| So does all that was held in an outage of over 2 s, however late it came. The younger half of the backlog had still gone first | not run | 7 |
| The retries of such requests are no visits. The last 7 were one key's, which they had made hot | 0 | 0 |

The price is that more of the backlog itself is refused: 7303 had 4,141 `busy` answers, against 2,192, and 3% fewer attempts were done. The outage of 26 minutes (seed 2403), which failed in the same way, has not been run again.
`TestTorture`'s seed 669574661, which [putting old requests last had made worse](failing-seeds.md#the-backlog-of-a-whole-tables-outage), was run ten times with these rules and ten without, side by side on 16 cores.
**It still failed once**, against four times, with a mean of 4 bystanders throttled against 17. In that run a bystander was refused as hot; it is not traced.
A router that had nothing under way when it was paused doesn't know of the pause, and only the first rule covers its backlog.
The stories are in `admission/starvation_test.go`, from `TestARoutersBacklogIsNoStandingQueue` on, and the last two of `routing/overload_test.go`.

## What the second reader found weaker

- The torture lengthened each outage by 2 s before it looked for an overlap, so a rolling restart passed for a lost majority. It now needs a true overlap.
- It also raised a false alarm (seed 1069816378). A partition that had just got its majority back was moved off a node that had been out, and only the replicas of the request's own time were looked at. Those of the 2 s before now count, as the rule says.
- In the whole simulation, `TestNoScheduleOverspends` lost its leases with its messages, and so only 49 of 100 schedules came near the budget, where 129 of 161 had. Each schedule now also runs with only the pool's messages disturbed.
- The test of a squeeze waited 30 s for a promise of 10, and the siege's passed if the router's memory couldn't be read.

A third reader found those repairs wanting. Replicas of the 2 s before had been pooled with the present ones, so that a former one's death could excuse a refusal. They are now judged apart, which nobody else has read.
With only the pool disturbed, still just 44 of 100 schedules come near the budget, though a planted bug is caught in 85 of 100, not 52. The test of a squeeze stops after 100 are served, and would miss a relapse. [Both were mended later](backlogs.md#checks-that-changed).

## The check at `5674ca8`

3.9 million operations had no lost or doubled write, wrong answer or breach of a budget. Seeds 7102 and 7103 now pass. Three runs failed:

- The long outage (2403) refused 67 bystanders as `busy`, 2 to 3 s after the nodes woke. This and the next were [taken up later](backlogs.md).
- Outages of 20 s (8103) had one key taken for hot, whose requests had piled up for under 2 s.
- A restart under delay (8104) [caught up too slowly](recovery.md#one-slow-machine). It has not been run again.

## Three failures of the whole suite

- **The large rebuild under the race detector never ended**, in about 4 runs of 10. Two leaders shared the receiver's rate, so it took over 10 s to read the 4 MiB that each connection had buffered. The sender gave up, dropped the log, and began again.
  It now waits a minute for the last acknowledgement, and 14 of 14 runs passed.
- **A client was evicted before it had spoken**, when 6,000 strangers connected in a rush. A new connection now has half a second. That also bounds a besieged router to about 8,000 new connections a second.
- **The siege of 600 unknown keys failed under the race detector**, in 5 of 11 runs. At first its own process starved, copying a megabyte for each sender. Without the copy, the router has no CPU left, stalls for up to 2.7 s, and refuses 30 to 160 ordinary requests.
  With 60 senders it passed 20 of 20, but a second reader rightly called that a weaker test, and it was put back. [Discounting the router's own stalls](../experiments/lateness) cut the refusals to under 10, but 5 of 15 runs still failed, mostly by late answers.
  It was cured by turning an unknown key away before its body is read: see [the limits on clients](client-limits.md#two-sieges-that-took-a-routers-cores).
