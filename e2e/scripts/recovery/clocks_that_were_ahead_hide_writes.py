"""Every node's clock is a day ahead for a moment, and is then put right. Writes go on.

A restore to a later second must hold those that were answered before it, or else be refused. --control leaves the clocks alone."""
import struct
from rig.pasts import *


def shift_clock(process, seconds):
    """Does to one of our own children what shiftClock in e2e/promises does, which explains it."""
    symbols = subprocess.run(["go", "tool", "nm", "-size", BIN], capture_output=True, text=True, check=True).stdout
    start, size = re.search(r"(\w+) +(\d+) [Tt] time\.now(?:\.abi0)?\n", symbols).groups(); start = int(start, 16)
    with open(BIN, "rb") as program: program.seek(start - 0x400000); code = bytearray(program.read(int(size)))
    load_seconds = bytes.fromhex("488b442410"); load, detour = code.index(load_seconds), code.index(bytes.fromhex("48c7c0e4000000"))
    added = load_seconds + b"\x48\x05" + struct.pack("<i", seconds)
    code[detour:detour + len(added) + 5] = added + b"\xe9" + struct.pack("<i", load - detour - len(added))
    code[load:load + 5] = b"\xe9" + struct.pack("<i", detour - load - 5)
    process.send_signal(signal.SIGSTOP); time.sleep(.1)
    with open(f"/proc/{process.pid}/mem", "r+b", 0) as memory: memory.seek(start); memory.write(code)
    process.send_signal(signal.SIGCONT)


def run():
    c = Site(cflags=QUICK); past, recovery = Past(c), Recovery(c)
    c.create("gold", tags={"heatsink:partitions": "2"}); recovery.turn("gold")
    for i in range(2): past.keep(lambda i=i: past.mix(f"w{i}", ["gold"]), .05)
    before = recovery.reach("gold")
    for seconds in () if CONTROL else (86400, 0):
        for n in c.named("n"): shift_clock(c.p[n], seconds)
        time.sleep(4)
    time.sleep(4); after = int(time.time()); time.sleep(5); past.stop()
    log([(date(a), date(b)) for a, b in recovery.windows("gold")], c.cli("status")[1])
    wrong = past.wrong_at(before, dict(gold=recovery.items("gold", before))) + past.wrong_at(after, restored(recovery, after, ["gold"]))
    for line in wrong[:5]: log("WRONG", line)
    return wrong


main(run)
