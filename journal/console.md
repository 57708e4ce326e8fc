# Showing heat to an operator

## The problem

An operator should see within seconds which key is hot, what was done about it, and whether its neighbours suffer. Two things stand in the way. With 30,000
tables and millions of keys, no metric can be labelled by either. And the path being watched is the one whose latency matters most. Admission didn't even
know a key's name: it works on hashes.

Figures here were taken on a 32-core machine with a load average of 60 to 85 from other work, so they are rough. Only the chosen options were built; the others were reasoned about.

## Record only while somebody looks

| option | why not |
|---|---|
| Labels in Prometheus, for the top few tables and keys | The top changes all the time, so series pile up. Names are data, and that port has no login. A 15 s scrape misses a 2 s opening. |
| Always record every table | Every request pays, and each of a node's hundreds of tables holds two minutes of histograms that nobody reads. |
| Record at the router that serves the console | It would have the clients' own latency. But it sees one request in 200, or none, and hears which keys are hot only from hints. |
| **Record at the leaders, on demand** | Chosen. |

A look creates a `heatmap.Recorder` on each of the table's nodes, which lasts 30 s past the last look. Unwatched, a request pays one comparison with nil.
Watched, it pays 72 ns and no allocation (`BenchmarkRecord`). The look itself takes a shard 0.25 ms with the most keys that it can track, 4,096. Admission didn't change at all.
We did not run the tournament with and without a watcher: on this machine the noise was far above 72 ns.

It has two prices. There is no picture of a surge that nobody watched, apart from its splits, which every replica writes down as it applies them. (In the replicated
state they would also survive moves, but that state is rewritten with each batch of writes.) And latency is the leader's, without the routers or the node's inbox. In one
opening the console gave bystanders a p99 of 7.5 ms for reads and 10.6 ms for writes in a second of the surge, where the load generator had 17 and 23 ms over the whole of it. The page says
"at the leader", and the benchmark stays the judge.

Names are taken from requests as they pass: a hot key's at once, and a merely busy key's after a look has asked for it. At most 2,000 are kept, of 256 bytes each.

## Whole seconds, on the asker's clock

Nodes keep counts for whole seconds, and the router adds them up. Sampling admission's smoothed rates would have been less code, but it blurs the first two seconds, and percentiles can't be
added across nodes as histograms can. The question carries the asker's time and the seconds are numbered by it, so a node with a wrong clock still lands in the right column.
The map has 128 fixed bands rather than a row for each partition: rows would jump at each split, and the one-hash partition that matters most would have no height.

*Borrowed* is what partitions served beyond their own slices. The counter of tokens received from the pool was at hand, but it misses what a node's partitions
share among themselves, and counts loans that expire unused.

## Who is a bystander

"Every key that isn't hot" would hide one suffering partition among a thousand quiet ones. "Keys in a partition with a hot key" empties at the first split, just when one wants to see the effect.
So a hot key marks its partition's *range* for a minute.

The first version let any one hot request do that, and we expected calm traffic to have none. It has a few every second. In the first real opening, with hot keys in 4 of 20 partitions,
the console counted 1,935 bystanders' requests a second against 230 others, and had 48,000 "bystanders" mostly from before the surge. Now it takes 50 hot requests in a second.
The next opening had none before the surge, and 905 others a second. A later one still marked its packed partitions early, we think because their steady keys rank as hot until their rates have been learned.

"Hot" is admission's word, not the benchmark's. In that opening 1,451 requests a second ranked as hot, of about 2,700 sent to the generator's hot keys. The rest went to keys
of modest, steady rates, which the console counts as bystanders.

Another mistake showed only in a screenshot. Refusals were painted over their share of a cell, in blue, so a key at 20 times the ceiling was the coldest-looking thing on the map.
They now take two fifths of a cell at most.

## The list at 30,000 tables

Control searches, filters by the key's patterns and pages, so the browser holds 50 rows. Through a router, with 30,000 idle tables of one partition on six nodes (median and worst of 41 calls):

| call | ms |
|---|---|
| a page of 50, early or late | 1.5, 3.9 |
| a search that matches nothing | 2.2, 7.7 |
| the busiest ten | 7.8, 12 |
| the cluster's status | 33, 48 |

The last two walk every partition while holding control's lock, and a page that is open asks every 2 s. With all 30,000 tables busy the ranking took 24 ms (`BenchmarkSearch`). No request for items waits
for that lock, but dozens of open consoles would slow reports and repairs, and running totals would be the cure. Each process had exactly as many series with 30,000 tables as with none: 58, 77 and 941.

## The page and its login

Plain modules and two kinds of canvas, about 800 lines, embedded as they are. A framework or a chart library would need a build step or a copy in the repository.

The console only looks. Nothing that a forged request or a stolen session can reach changes anything, and changes are made from the terminal, where they are signed.
Its calls go through the front door's own checks of rights, so there is no second set to get wrong.

Signing each call in the browser would keep the secret off the wire, but browsers offer their cryptography only to pages that came over TLS or from localhost, which is just when it isn't needed, and the secret would
have to stay where scripts can read it. A table of sessions would make routers stateful. So a session is an expiry date with a MAC under the access key's own secret, in a cookie that scripts can't read. Any router can check it, and
revoking the key ends it. The price is that logging out can't cancel a copy of the cookie.

Players choose the names of keys. The page only ever makes text nodes, its policy forbids parsing strings as markup at all, and the terminal quotes anything unprintable. The tests heat a key named
`<img src=x onerror=…>` with an escape sequence after it.

## Not tried

The systemd units pass `systemd-analyze verify`, but have not been run under systemd. The thresholds of the alerts are reasoned; their tests use made-up series, whose names are checked against a real cluster's.
A look asks every node of the table, and has been tried with six, not 600.
