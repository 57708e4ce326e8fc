# Clocks: one wrong one must break nothing

## The problem

No promise about data rests on a wall clock, and we took that to mean that clocks were dealt with. A run on separate machines showed otherwise.
The routers' clock went 10 minutes fast and then 10 minutes slow, each within the 15 that a signature allows, and 56 requests were rejected.
All came from the AWS SDK. It sets its own clock by the `Date` of every response, so it had learned the first error and was 20 minutes off after the second.
One wrong router can so spoil a client's requests to the right ones.

We then read every use of the wall clock:

| what | before | now |
|---|---|---|
| signatures, and the `Date` header | the router's clock | the cluster's time |
| console sessions, the heat map's seconds | the router's clock | the cluster's time |
| "a UUIDv7 over 5 minutes ahead" | the middle one of a group's three nodes. With one node down, a slow clock on another would reject sound IDs | the same, but each node first corrects its own |
| time to live | the same, and never later than the leader's own. So a leader with a slow clock deleted nothing | likewise |
| when a table, a key or a split was made | the clock of control, or of the node | the cluster's time |
| IDs that a router makes | random | |
| certificates | valid from 1970 to 9999 | |
| etcd | we use no leases, and compact by revision | |
| gRPC's keepalives | the wall clock. A jump can delay one, or cost a reconnection (reasoned, not seen) | left alone |

## Whose time?

The options were reasoned; only the last was built.

| option | why not |
|---|---|
| Control's clock | Then one wrong clock breaks every router, instead of one. |
| The median of the control processes | A cluster may have only one. |
| Routers ask nodes, on their streams | A router that rejects every signature sends nothing, and knows no node. |
| **Nodes' reports carry their clocks, and control hands out the median** | Chosen. It adds no message, and a router can't serve before it has heard from control anyway. |

Control has no vote, since it may share a machine with a node. At least two nodes, and over half of those heard in the last 5 s, must be within a minute
of the median. Otherwise control says nothing, and everyone carries the last word forward on the monotonic clock, as they do while it is down.

**That majority was counted wrongly at first.** A later reading of the code found that after a power cut the first two nodes to report were "most", though they
might share the one machine whose clock is wrong. The next node to start would take their word, since it has no history to set against it, and so for a second or more could
expire items early. `TestTheFirstNodesToReportDoNotSetTheTime` showed control handing out that wrong time; the early deletion is only reasoned. The majority is now of all the nodes
in the catalog, but for dead ones that hold nothing. Waiting a second for more votes would have been simpler, and would not help when the right machines boot more slowly.
The price is that there is no cluster time while half of the nodes are down.

## Blame whoever moved

Simply believing the cluster would have made two cases worse than before.

- **A machine that slept.** Its monotonic clock stood still, so the carried time is behind and its own clock is right. From inside, that looks exactly like
  a jump. Until control has spoken again a router therefore takes a signature that fits either time.
- **Most nodes wrong together**, as with a bad time server. Every router would follow them and reject every client. So a process drops its own clock only
  if that one jumped, or disagreed from the start. A router whose clock has run steadily takes signatures by both.

A router that has not yet heard the time refuses a signature that its own clock dislikes as `unreachable`, which clients retry, and doesn't reject it.

## The Date header

`fasthttp` writes the machine's own date, and drops any that it is given. It does keep one that it has parsed, which is too slow a way for every response.
But only a client whose clock is wrong needs a date, and that one finds out by being rejected. So now only failures to authenticate carry one. HTTP asks for it
on every response; the SDKs that we test do without.

## Testing it on real processes

A test can't set the machine's clock, time namespaces move only the monotonic one, and Go reads the time from the vDSO, out of reach of `LD_PRELOAD` and seccomp.
So `lab/trap` copies the binary and misspells the name under which Go looks for the vDSO's function. The copy falls back on the system call, and a seccomp
filter hands that to the test, which answers with any date it likes. The product has no hook.

`TestOneMachinesClockJumps` moves the clock of control, a router and the leader together: by 10 minutes and 50 years each way, and then with control down.
At each step it tries UUIDv7s, time to live and a stale signature. At full size that was 25,266 operations, of which none was refused.
Two more tests start such a machine with a wrong clock, and move every node's. Sleep is tested only in `internal/sys/clock`, and console sessions not under a jump.
