// Package fairness has no code. It holds the exact rules by which its subpackages, and the routers, make a hot key cost only
// itself. docs/fairness.md says what clients see. A limit is a partition's ceiling or a table's budget.
//
// # Ranking keys (package heat)
//
// A leader ranks a key by how often it comes back. Up to 16 requests in quick succession are one visit, so a player's burst
// counts once. A BatchGetItem counts as at most eight requests for each key.
//
//   - Quick returns are evidence of heat. Evidence drains by about one visit a second, and about seven quick visits make a key
//     hot.
//   - While a limit is near, visits are also remembered for about 10 s. That ranks a crowd of slow keys behind the players,
//     though it makes none of them hot. While most requests come in bursts, as from a game's loop, a burst counts double.
//   - A steady key's usual rate, up to 25 visits a second, is its baseline, and is no evidence. A key earns one in a few seconds,
//     but only while no limit is near.
//   - A baseline covers only the key's usual price. If risen prices add much to the demand, a request that costs five times the
//     usual ranks as five visits.
//   - Baselines of only a few visits are ignored while such keys make up much of the demand.
//   - An item over 8 KiB is some evidence by itself, but never enough. It counts for little beside a surge of small items.
//   - A batch that reads over 16 items of one key waits behind smaller calls, while such batches are about a third of the demand
//     or more.
//
// Each class of key has a watermark, which the next section explains:
//
//   - Ordinary keys are new, or keep to their baselines. Their watermark is 0, and they wait for room.
//   - Suspects have come back, or have large items. Their watermark is up to 0.6, and falls while the key is quiet. They wait.
//   - Mild keys would be hot, but ask for clearly less than the surge's keys. Most became steady too late to earn a baseline.
//     Their watermark is 0.24 to 0.45, and they wait.
//   - Overdrawn keys are steady, but ask for more than there is room for. Their watermark is 0.45 to 0.6. They are refused at
//     once, unless they come too seldom to be hot.
//   - Hot keys have much evidence, or were announced. Their watermark is 0.6 to 0.9, and they are refused at once.
//
// Keys can overload a limit while they keep to their baselines: they heat up slowly, their items grow, or the budget is lowered.
// So while a limit has no room for hot keys, each leader adds up what its steady keys ask for (overdraft.go). They may use 90% of
// the leader's share of the limit, minus the demand of other keys that aren't hot. If the share is 1,000 units a second and those
// keys ask for 200, steady keys get 700.
//
// A steady key that has clearly grown, and wants more than an equal part of that, is overdrawn until 3 s after it fits again. One
// that hasn't grown is overdrawn only if the limit has been lowered, and has not had 3 s of calm since. This takes a quarter of a
// second if steady keys are most of the demand or the limit has been lowered. Otherwise it takes 2 s, since a surge of other keys
// may be beginning. Steady keys keep their baselines beside a crowd that overloads the limit by itself, and asks for three times
// as much as they do. Overdrawn keys, and those whose baselines nearly cover them, get more than hot keys that have no past.
//
// Within a hot key, the busiest items are refused first. The others count as mild, unless they together ask for most of the key's
// share. All of a key's queries count as one item.
//
// What a hot key causes is its cost. Its transactions' other items have the lowest hot watermark, and count as no visit and no
// demand. Its changes to a global index rank as an announced key's do there (package node/feed).
//
// # Watermarks (package budget)
//
// A limit is a token bucket, whose level runs from 0 (empty) to 1 (full). A request may take tokens only while the level is above
// its watermark. Among hot or overdrawn keys, the one that has lately been served least has the lowest watermark, so they get
// equal shares. A budget's level is the same on all nodes. A ceiling saves up at most half a second's worth.
//
// To prevent starvation, a sixteenth of each limit is reserved for busy keys with small items. The reserve is off when a node has
// over 24 of them.
//
// # Waiting (package admission)
//
// Requests that find no room wait in one queue for up to 3 s: the lowest watermark first, and then the oldest. The wait itself
// tells keys apart. A surge's key comes again, and its request falls back. A player stays quiet, and moves up. Partitions that
// may have lost their majority come last.
//
// A waiting request holds one of its client's connections, so it shouldn't wait in vain. Each limit counts its demand by rank
// (budget/demand.go), leaving out hot keys, backlogs and likely retries. A request is refused at once if the requests that rank
// no worse have by themselves kept the demand over the limit. That takes 3 s for ordinary keys, and about 1 s for those that are
// nearly hot. Waiting also ends if the queue of ordinary requests keeps growing, or doesn't drain.
//
// A client's pool of connections is taken to be full when 16 requests in a row, over at least 50 ms, each follow the last
// response on their connection within 3 ms. That client's suspects then keep 60% of their places in the queue, and the hottest
// are refused (seats.go). A key's first read and its first write keep their places. This covers the four calls for single items.
// Clients that share an address are judged together.
//
// # Overload (packages rpc/liveness and router/routing)
//
// Every router and node knows the usual round trip of each of its links. Its lateness is the extra time that three quarters of
// those links have in common, so one dead or slow machine makes nobody else late.
//
//   - At any lateness, timeouts grow, by up to 5 s.
//   - Within the first 10 ms beyond the ambient lateness, keys with over 25 requests a second are refused.
//   - From 10 ms, processes leave gaps of up to 125 ms between batches, which carries the same traffic in fewer packets. Rebuilds
//     slow down.
//   - From 30 ms, control moves the node's busiest leaders to nodes that are on time.
//
// On crowded hosts or a jittery network, nodes are always a little late, and refusing hot keys would relieve nothing. So a node
// learns its mean lateness, over about 5 s, whenever hot keys are under a tenth of what it serves and nothing shows an overload.
// Up to twice that, and at most 50 ms, is ambient. While it serves hot keys the figure fades over minutes, until refusing them
// has confirmed it.
//
// A router's window lets it have as many requests under way on a node as that node answers in 175 ms, so it needn't know whether
// packets, bytes or CPU are short. There is no window while answers take under 25 ms. Time spent waiting for the router itself
// doesn't count, up to a second each way, and nor does a wait for followers while the node's lateness is only ambient. The 175 ms
// become 100 while the link loses packets, or an eighth of the router's links or the node's do.
//
// A hot key's request is refused at once unless most of the window is free. Others wait, with quiet keys first and tables taking
// turns. A queue that is long and hasn't drained in 2 s is cut to about 100 ms of work, and from then on the excess is refused as
// it arrives. The table that sends most is refused first. Quiet tables keep eight more places for their bursts, unless they are
// themselves the excess.
//
// Routers learn the ranks of busy keys from the leaders. A router takes at most about 22,000 a second, whatever the cluster's
// size, and most of those from the nodes that it uses most. A key whose rank is left out waits as a quiet one.
package fairness
