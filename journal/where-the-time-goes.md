# Where the time goes at full size

## The questions

One machine serves about 10,000 requests a second in production's shape, and has no network. So these need separate machines:

1. At 1.5 million requests a second, where does a request's time go, how much of the machines' time is computing, sending, disk and waiting, and why are the slowest the slowest?
2. Did the changes to routers' ranks, their start and the loops' sleep remove what [the last run](full-size.md) ran into? Both builds must run on the same machines, since different sets can't be compared.
3. Before those: can machines of eight cores carry four nodes or two routers each? Half as many machines start in half the time. A tenth of the size gives each machine its true rate, so it answers that.
