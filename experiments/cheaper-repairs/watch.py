#!/usr/bin/env python3
"""watch.py DIR: prints a line a second about the nodes of a "heatsink bench --dir DIR", while they do background work."""
import glob, json, mmap, os, random, sys, threading, time, urllib.request

waits = []


def probe():
    """Reads a block of a file of its own 100 times a second, past the kernel's cache, to show what the disk does to any reader."""
    path, blocks, block = sys.argv[1] + "/probe", 4096, mmap.mmap(-1, 4096)
    with open(path, "wb") as f:
        f.write(os.urandom(blocks * 4096))
        os.fsync(f.fileno())
    file = os.open(path, os.O_RDONLY | os.O_DIRECT)
    os.unlink(path)
    while True:
        began = time.perf_counter()
        os.preadv(file, [block], random.randrange(blocks) * 4096)
        waits.append(time.perf_counter() - began)
        time.sleep(0.01)


threading.Thread(target=probe, daemon=True).start()
while not (found := glob.glob(sys.argv[1] + "/*/cluster.json")):
    time.sleep(0.2)
time.sleep(0.3)
nodes = [p for p in json.load(open(found[0]))["processes"] if p["role"] == "node"]


def measure(node):
    try:
        text = urllib.request.urlopen(f"http://{node['metrics']}/metrics", timeout=1).read().decode()
        lines = [line.replace("heatsink_node_", "") for line in text.splitlines() if line[0] != "#"] + open(f"/proc/{node['pid']}/io").readlines()
        return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines)}
    except OSError:
        return None


print("second, MB/s received or loaded | allowed | cores, MB/s read, written, requests a second | longest outside read, ms")
last, began = {}, time.time()
then = began
while os.path.exists(found[0]):
    time.sleep(1)
    now, at = {p["name"]: m for p in nodes if (m := measure(p))}, time.time()
    rates = lambda name: [(m.get(name, 0) - last[k].get(name, 0)) / (at - then) for k, m in now.items() if k in last]
    mb = lambda values: " ".join(f"{v / 1e6:.0f}" for v in values)
    moved = [a + b for a, b in zip(rates("snapshot_received_bytes_total"), rates('backup_bytes_total{direction="loaded"}'))]
    allowed, requests = [m.get("background_bytes_per_second", 0) for m in now.values()], sum(rates('requests_total{outcome="done"}'))
    if sum(moved) > 0 or min(allowed, default=1e9) < 5e8 and requests > 1000:
        print(f"{at - began:.0f}", mb(moved) if sum(moved) else "", "|", mb(allowed), f"| {sum(rates('process_cpu_seconds_total')):.1f}",
              mb([sum(rates("read_bytes:")), sum(rates("write_bytes:"))]), f"{requests / 1000:.0f}k | {1000 * max(waits, default=0):.0f}", flush=True)
    last, then = now, at
    waits.clear()
