# Faults found, and how

This page has what the check on real processes found ([docs/promises.md](../docs/promises.md)). The other hunts keep their own lists:

| hunt | the worst that it found |
|---|---|
| [the simulation](simulation.md#bugs-found) | acknowledged writes lost by an old disk; groups that stayed dead |
| [an adversarial review](review.md) | three gaps in vetting an old disk; a logged split thrown away; a burst after a stall |
| [battering control](control-recovery.md) | ways for the catalog not to come back |

Real processes never showed a lost write or a wrong answer about an item, in over nine million operations. That is less comfort than it
sounds: some of those runs were on code in which the simulation and the review then found ways to lose a write. Each of those needs three or four
things to happen in order, and torture inflicts about twelve faults a minute. It is good at what a simulation leaves out, and at the promises about service.

## In the store

| what | how it showed | what became of it |
|---|---|---|
| **Bystanders were throttled with no fault in force** (promise 6). On a budget of 24 a second, of which they asked a fifth, they waited up to 2 s and were then refused, while hot keys were served. | The small torture on two busy cores: 2 of 4 runs, seeds 7509986 and 1938662258. At ten times the size it never showed. | Several changes to admission landed together, and we didn't isolate the cure. The likely one is 4b29cd6: a node's own backlog now lowers the hot keys' level at once. After them, 50 of 50 such openings passed. |
| **A lowered budget didn't bind** (promise 5). In the 10 s after the table was `ACTIVE` again, 122% of it was admitted. | A test written from one sentence of the reference. The review found it independently. | Tokens minted at the old rate were still alive. Control now waits for them to expire (13a6f2f). The same test gives 104 to 105%. |
| **Answers came after 5.0 to 5.8 s** (promise 4), 559 of them. | The race detector, two cores, and a machine with twice as much work as cores. Requests were held for 4.5 s, and then all timed out together. | The router gives up at 4 s (27d1519). The same tests then passed on the same two cores, on a somewhat calmer machine. |
| **One hot key made four pieces**, of which one let nothing more be served. | `TestOneKeyAtTenTimesTheCeilingSettles`, on its first run. | While demand rose, the lag in the key's own rate looked like traffic spread over the range. The rest is now measured directly. |
| **Control came back 7 s late** after everything was killed, and fresh routers refused all requests meanwhile. | Sorting the bystanders' refusals by the fault before them. No check fails on lateness. | See [control-recovery.md](control-recovery.md): a join waited out one of etcd's timeouts. |
| Bystanders are throttled during a fault or just after it, probably as a backlog is released. | The count in every report. | Open: 93 and 726 attempts in the last two tortures, of 290,000 and 388,000 operations. |
| **Bystanders are refused as hot** (promise 6) in a partition that stays overloaded and may not split. | A benchmark, twice with the same seed: 46 and 47 of about 10,000 requests. Torture lets partitions split, and misses it. | Open. It needs steady keys with no history: a second of calm before the surge gave 47, and ten seconds gave none (one run each). |
| **A node filled its disk to the last byte, and never recovered.** | One failure of `TestDeletingMakesRoomOnFullDisks`, and then floods and bursts written to repeat it. | A compaction waited for room that it held itself, and writes under way could exceed the reserve. Both are fixed ([full-disks.md](full-disks.md)). |
| A control process exits when its disk is full. | Filling real disks. Nodes wait for room instead. | It now waits too ([bad-disks.md](bad-disks.md#control)). |
| **Control served a table under a wrong name**, after one flipped bit in one of its three databases. | A test that damaged control's files, as others had damaged only nodes'. | The records have a digest ([bad-disks.md](bad-disks.md#control)). |
| **A lone write of 400 KB was refused on an idle table**, for up to 25 s. | One of 62 one-off raw requests failed, which had passed half an hour before. On 25 new tables, 6 refused it. | [Mended](#one-large-write-to-an-idle-table-was-refused) in 1091ebf. Torture's largest write costs 3 units, so it could not have told. |

## In the check itself

- **A right test was loosened, and put back.** When the hot key made four pieces, the checker reasoned that the design allows "several", and
  relaxed the test. The second reader refused the change: the design also says that no split happens unless more could be served. The test was
  restored, and the store was fixed.
- **A fault demanded what isn't promised.** `dead-until-replaced` killed a node 30 ms before another, from the previous fault, came up, and then
  demanded a rebuild (seed 7). The second node waited for the first, as [it must](old-disks.md). The fault now starts from a healthy cluster, with the same limits.
- **A clock was moved too far.** Taking the routers from 10 minutes fast to 10 minutes slow was meant to stay within the 15 that a signature
  allows. It seems that the SDK corrects its own clock by the router's, so 56 of its requests were 20 minutes off. The run is reported as it fell.
  We later took that for a fault of the store ([clocks.md](clocks.md)).
- **A store that stopped taking writes halfway would have passed**, since a refusal is always allowed under a fault, and a run ended with reads. It now ends with a write
  to every key too. Nor did a bystander's 503 count, though no fault was in force. Both were found by reading, and neither had hidden anything that we know of.
- **A planted bug got through.** One round of all the faults had caught a read without confirmation, and in a later run it didn't. Twelve of the fault that is aimed at it gave 162 violations.
  We didn't find out whether that was chance, or the trap has become weaker.
- The search for a linear order timed out on a hot key, until it got a hint ([checking-histories.md](checking-histories.md)).

## One large write to an idle table was refused

A one-off request, not a fault, found this: a single put of 400 KB to a new table with a budget of 1,000 was refused after 2.5 s, on 6 tables of 25. Bisecting led to the change that
shortened a pool's rounds. The pool's next call now came right behind its loan, and a lender keeps nothing for its own backlog. So the borrower gave the tokens back before
its queue had been tried, again and again.

A lender now keeps what its first waiting request needs, if it has all of that. None of 75 tables refused afterwards. The model, in which we first tried to repeat it, never showed it;
`TestACallRightBehindALoanDoesNotTakeItBack` does.
