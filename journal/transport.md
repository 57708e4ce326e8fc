# Frames in place of gRPC's streams

The design chose gRPC streams that carry batches, and measured them at 13 to 19 µs a request when saturated. But they are saturated
only in a benchmark. Between 200 routers and 600 nodes, one stream carries about a dozen requests a second, and every batch is a batch of one.
What counts then is the cost of one message. gRPC passes each through a goroutine of its own on the way out and another on the way in,
and a goroutine that is woken on an idle machine costs a system call.

By then we used little else of it: each stream had its own connection, with no reconnection, multiplexing or deadline.

## What was built

A frame is four bytes of length and a protobuf message, written straight to the TLS connection. The kind of stream and the
wire version are agreed in the handshake (ALPN). gRPC keeps the port: it does every handshake, and `link.sorter` takes away
the connections that turn out to be streams. Calls to control, and operators' calls to nodes, are still gRPC.

Snapshots moved too, though they gain nothing, so that there is one kind of stream. They need the receiver's reason for a refusal,
so a stream that fails sends the error's text as its last frame.

## Figures

`heatsink bench peak --runs 1 --duration 5s --keys 30000` under `taskset -c 0-15`, on a virtual machine (AMD EPYC) that ran nothing
else, the two builds alternately, four times each. Medians, with the range. CPU is for each answer, in µs.
About a sixth of the peak's answers were refusals of hot keys, in both builds, because of a fault in admission at that commit.

| | gRPC | frames |
|---|---|---|
| peak, a second | 57,700 (54,900 to 67,500) | 65,000 (59,100 to 69,200) |
| peak, CPU of router | 85 (74 to 88) | 76 (74 to 84) |
| peak, CPU of nodes | 85 (72 to 87) | 71 (67 to 78) |
| 5,000 a second, CPU of everything | 1,105 (1,030 to 1,138) | 1,052 (1,042 to 1,080) |
| 5,000 a second, p99 in ms | 3.0 (2.8 to 3.5) | 3.0 (2.9 to 3.2) |

Frames won on throughput and on the nodes' CPU at the peak in all four pairs. But **the ranges overlap, so the gain of about a tenth is likely
and not proven**, and at 5,000 a second there is next to none.

That was a wrong guess. I expected the moderate rate to gain most, since two wake-ups in each direction had gone. The likely reason, not checked: Go
runs a goroutine on the thread that woke it, so a chain of four goroutines wakes few more threads than a chain of two. The cost is in waking at all.

Frames stay. They are no slower, a stream needs no goroutine or buffer beyond its user's and TLS's, and they are
about 170 lines more. The gRPC version is `experiments/transport/grpc-streams.patch`.

What we gave up: gRPC noticed a closed connection even while nobody was reading. A handler that is waiting for something else
now learns of it at its next `Recv`.

## Lingering

Even at the peak the router spends 10 to 11% of its CPU in sending batches, because with idle cores each request is sent the moment
it is queued. So the sender was made to wait 200 µs between batches, but only while the node was plainly behind (64 cold requests outstanding, and
10,000 a second on that stream), when the wait would cost nobody anything.

The host was disturbed during that trial, and runs of one build differed by up to three times. The least disturbed of four runs each:

| CPU of everything, µs | without | with |
|---|---|---|
| all of the cluster's cores | 143 | 141 |
| 8 cores | 109 | 102 |

That shows no clear gain, and it could help only a cluster of a few nodes. It is `experiments/transport/linger.patch`.
