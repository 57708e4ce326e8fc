# F97: items expire late after every machine has rebooted

**Found by** the developer who fixed [K7](k7-items-expire-early-if-most-machines.md), whose cost it is. An independent tester showed that it is not always needed.

**How it shows.** After a power cut, items expire late by its length, until an operator runs `trust-clocks`. `status` says so. Meanwhile the remembered date can't [clear a router's right clock](h24-a-right-clock-was-blamed.md) either (reasoned).

**Cause.** Nothing has timed the outage, and the clocks may be ahead.

**It is open.** A remote client's signed date would be a witness. But a router can't tell whether a client's clock is independent of its own, and it hears only from those that agree with it. So one client with the same wrong time would delete every tenant's items.
`TestClocksThatAllStartedBehindAreBelievedOnceAllHaveStoppedTogether` shows it, and is marked.
