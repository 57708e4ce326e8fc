"""Another program has taken the last byte of the disks of a cluster of 0.2 ($HEATSINK_OLD), which is then upgraded. Each node must give up its ballast and start.
--control upgrades before the disks fill, and restarts after."""
from estate import *
def run():
    c = Small(3, 1, 1, bin=OLD, nflags=["--reserve", "96", "--cache", "32"], rflags=flags(OLD)); c.create("kept"); c.fill("kept", items := [dict(pk=S(i)) for i in range(50)])
    def restart(): pmap(c.stop, list(c.argv)); [c.start(n, BIN) for n in c.argv]
    if CONTROL: restart(); c.ready()
    until(lambda: all(os.path.exists(f"{c.dir}/{n}/BALLAST") for n in c.named("n"))); time.sleep(2); pmap(c.stop, c.named("n")); c.take_the_last_byte(); restart(); time.sleep(10)
    for n, text in dead(c): log(n, text.splitlines()[-1], "| ballast:", os.path.getsize(f"{c.dir}/{n}/BALLAST"))
    return dead(c) or canon(c.scan("kept")) != canon(items)
main(run)
