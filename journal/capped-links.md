# Measuring overload on one machine

The collapse that [full size](scale.md) showed needs only links that can fill. `heatsink bench overload` makes such links from network
namespaces; [docs/benchmarks.md](benchmark-methods.md#overload) describes it. These choices decided what it can show. Figures are of one run unless a count is given.

**Packets are small.** With 9,000-byte packets, a build that batches when it is late served 29,000 requests a second through links of 2,500 packets,
and ran out of CPU first. Ten times that could not be offered. With 1,500 bytes and no segmentation offload it served 4,600, and `c80e2ca` 740. So the cap stays the limit, however well a build batches.

**A delay goes through the benchmark's own process**, by a TUN device, since the kernel at hand had no `netem`. A deep queue would delay only a link that is full (reasoned, not run).

**Served means served in time.** A router may take 5 s to answer, so a store that is 4 s behind refuses nothing, and would seem to have recovered at once. Capacity has the same trap:
with a second's grace, a rate that rises 6% a second passes the real limit by about a third before anything is late (reasoned). So capacity is counted in answers, not in what was offered.

**Retries need connections.** With one generator's 4,096, clients that were to try ten times made 533 retries a second beside 526 requests, because every attempt was held for seconds. With eight generators they made 3,700.

**A lone hot key needs routers that see nothing else.** In `failover --preset alone,pause`, `c80e2ca` served the key again after 0.28 s through the router that also had ordinary traffic, and after 5.4 to 5.9 s through the other three (two runs).

**A relay has to queue deeply to stand in for a link.** The end-to-end test has no namespaces, so its relay counts each read as a packet. When it held 16 for a connection and then stopped reading,
senders' messages merged, which is the very cure under test: at 220 and 260 packets a second `c80e2ca` recovered in 8 runs of 8, and at 180 it often collapsed before the squeeze. Holding 64, at 300 and 400, it stayed down in 8 of 8.
