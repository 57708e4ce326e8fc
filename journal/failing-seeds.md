# Seeds that still failed

At `19628ef`, 9 of 4,000 new faulty runs failed, and 6 of 510 openings. Any change to the store reshuffles what a seed does, so a seed's number holds only for the commit on which it ran, and most fixes are kept as stories.

## Baselines that died with their leader

Opening 2000010007, and five of those six. A leader told routers its keys' baselines only once its table was contended, or as it stepped down. One that crashed in a surge's first second had told nobody.
Its successor could learn none, since that takes calm, and 3 s later it refused steady keys as hot: up to 44 requests.

| tried | result |
|---|---|
| Tell routers all along | Only reasoned. Each steady key would go to 200 routers |
| Put the baseline in the key's replies | Only reasoned. Among 200 routers, few would see the key again in time |
| **Tell the followers, every 2 s** | All five passed. The successor is one of two nodes, and gets the counts themselves, so it judges as the old leader did |

Routers no longer carry baselines. `TestOpeningsThatLoseALeaderEarly` runs two of the seeds.

## A key that keeps asking a new leader

Seeds 10455 and 21344. A cut or a power cut took a second to notice, and the new leader met about 90 requests with an empty ceiling of 120. The quiet key's write was its second visit,
since an older one had been retried, and so it was faintly suspect. Each write after it, 100 ms apart, raised the watermark of all that the key had waiting. It waited 0.9 to 1.1 s, behind every key with less against it.
Seed 3073 no longer draws the same run. By its description it was the same wait, cut short by a move.

Of 1,200 seeds with one fault at a time, and 340 openings:

| | gaps over 1.4 s | seeds failed for a gap | bystanders that waited over 50 ms | refused |
|---|--:|--:|--:|--:|
| before | 17 | 5 | 4,560 | 5 |
| A key's first waiting request keeps the watermark that it came with | 11 | 3 | not run | |
| It waits as an ordinary one, at any limit | 8 | 1 | 12,580 | **179**, on the small table |
| Only at a ceiling | 7 | 0 | 5,442 | 1 |
| Only at a new leader's | 7 | 0 | 4,903 | 5 |
| **And only if the key isn't busy yet** | 7 | 2 | not run on these seeds | |

The row before the last gave busy keys more than their sixteenth, which `TestABacklogShutsOutNoKey` forbids. The story is `TestAKeyThatKeepsAskingANewLeaderDoesNotWaitOutTheBacklog`.

This makes the failure rarer, and doesn't end it. A second to notice, and one request of each key ahead in the line, come to about 1.4 s. A ceiling that started full would cure that, and could be passed.

## Two waits in the router

- **Seed 20929.** After a blackout, the silence of its dead streams made a router think the network 620 ms late. When one was reset it therefore waited 2.2 s to dial again, which kept up the silence.
  A stream that had been open is now replaced at once. A dial that fails still backs off.
- **Seed 30257**, forced to one fault at a time. A node cut off from its peers took that for a late network, and held on to its requests. The router asked about one overdue try a second, so it found the new leaders one a second.
  A question that finds one now lets the next be asked.

## The backlog of a whole table's outage

`TestTorture` failed once, with seed 669574661. A table had been down for 4.5 s, and ordinary keys alone use about two thirds of its budget for writes. The hot key got next to nothing, and after the first 1.5 s the whole budget was spent.
But the backlog took 4 s to drain, and bystanders that came after the outage waited behind it for their whole 2.5 s. The same seed, six tortures at a time on ten cores:

| | runs that failed | bystanders throttled, excused or not: mean |
|---|--:|--:|
| `19628ef` | 3 of 9 | 24 |
| with the changes above | 6 of 9 | 26 |
| What was held for over 2 s goes last | 11 of 12 | 109 |
| **Wait 3 s, all that a router can spare** | 2 of 12 | 14 |

So that seed can still fail. Nothing but more budget, or shorter holds at the routers, would serve everyone. [Later rules](excuses.md#backlogs-that-displaced-bystanders) put more of the cost on the backlog itself.

## What still fails

At `ca400fb`, on seeds that had never been run:

| family | seeds | failed |
|---|--:|--:|
| faulty runs | 4,000 | 4 |
| openings | 510 | 0 |
| shared reads; machines that stay down | 400 each | 0 |
| large partitions; long outages | 100; 60 | 0 |
| overloads; cold disks | 60; 15 | 0 |

That 0 of 510 is lucky: on the way there, 7 of 1,190 openings failed, and nothing since has mended their causes. These are all the kinds that we met:

| what | seeds | why |
|---|---|---|
| A bystander waits over 3 s | 103975; at `19628ef`, 21140 and 22089 | Its leader's shard is starved, but the node answers pings |
| | 103186; at `19628ef`, 20916 | Three nodes of five are paused. In 20916 the rest took that for a late network, and needed 2.6 s to give up the third. 103186 only looks the same |
| | at `19628ef`, 23508 | Four firewalls and an old disk within 5 s. Not traced further |
| One is refused as `busy` | at `19628ef`, 21695 | Its leader's link was bad, answers took 580 ms, and the router's window closed |
| | 102094 | Its leader's disk was full, and it was cut from a peer. Not traced further |
| No write for 1.5 s | 102167 | A transfer, and 83 ms later a power cut that took one follower a second to notice |
| A bystander is taken for hot, and is refused or waits | 2000020253, 2000030121, 2000030191, 2000040255, 2000050251, 2000050254 | By chance it looks so: four visits in half a second, five times its usual rate for 3 s, silence through the calm, or bursts that run together. [No rule can tell](../docs/fairness.md#where-it-stops) |
| A partition passes the ceiling's check by 8% or 12% | 2000020224, 2000050025 | Items of 293 units, which may go into debt. [That is allowed](../docs/promises.md#where-the-promises-stop), but the check doesn't know it, and was left as it is |
| A bystander waits 1.6 s with no fault | 2000050072 | A bursting player's write of 6 units, faintly suspect, on the small table. Smaller requests passed it |

[Later work](backlogs.md) mended the full disk, most of the keys that are hot by chance, and the ceiling's check. The faulty runs fail as often as before.

So a change that reshuffles the default seeds meets a failure about one time in four.
