#!/usr/bin/env python3
"""Keeps stopping every node for a moment, through a surge on four hot keys: late.py BUILD BENCH"""
import json, os, random, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.request
build, bench, *flags = sys.argv[1:]
STOP, RUN = float(os.environ.get("STOP", 0.025)), float(os.environ.get("RUN", 0.004))
work = tempfile.mkdtemp()
ip = "127.77.%d.1" % random.randrange(1, 250)
secrets, control = work + "/secrets", ip + ":7000"
subprocess.run([build, "init", "--secrets", secrets], stdout=subprocess.DEVNULL, check=True)
key = json.load(open(secrets + "/cluster.json"))
env = dict(os.environ, HEATSINK_ACCESS_KEY=key["access_key"], HEATSINK_SECRET_KEY=key["secret_key"], GOMAXPROCS="2")
def start(kind, port, *more):
    log = open(f"{work}/{port}.log", "w")
    return subprocess.Popen([build, kind, "--secrets", secrets, "--control", control, "--listen", f"{ip}:{port}", "--metrics", f"{ip}:{port + 9}", *more], stdout=log, stderr=log, env=dict(os.environ, GOMAXPROCS="2"))
def get(port, path):
    try: return urllib.request.urlopen(f"http://{ip}:{port + 9}{path}", timeout=3).read().decode()
    except OSError: return None
all = [start("control", 7000, "--dir", work + "/c", "--ceiling", "10000")] + [start("node", 7100 + 10 * i, "--dir", f"{work}/n{i}", "--zone", "abc"[i % 3], "--shards", "1") for i in range(6)]
routers = [start("router", 8000 + 10 * i) for i in range(5)]
try:
    subprocess.run([build, "found", "--secrets", secrets, "--control", control, "--nodes", "6"], stdout=subprocess.DEVNULL, timeout=60)
    while not get(8040, "/readyz"): time.sleep(0.2)
    fleet = [bench, "bench", "fleet", "--tables=50", "--total-partitions=150", "--rate=" + os.environ.get("RATE", "100"), "--budget=1000", "--partitions=4", "--ceiling=10000", "--quiet-rate=10", "--hot-keys=4", "--overload=2", "--retries=0", "--steady=1",
             "--endpoints", ip + ":8000", "--spares", ",".join(f"{ip}:{8000 + 10 * i}" for i in range(1, 5))]
    subprocess.run(fleet + ["--create"], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    begins = int(time.time()) + 6
    done = False
    def starve(n):
        time.sleep(begins - time.time())
        while not done and time.time() < begins + 36:
            n.send_signal(signal.SIGSTOP); time.sleep(STOP * random.uniform(0.4, 1.6))
            n.send_signal(signal.SIGCONT); time.sleep(RUN * random.uniform(0.4, 1.6))
    ts = [threading.Thread(target=starve, args=(n,)) for n in all[1:]]; [t.start() for t in ts]
    out = subprocess.run(fleet + ["--warm-up=10s", "--calm=4s", "--surge=20s", f"--start-at={begins}"] + ["--readyz", ip + ":8009"] * ("--readyz" in flags), env=env, capture_output=True, text=True)
    done = True; [t.join() for t in ts]
    text = out.stdout + out.stderr
    print(build, flags, *[l for l in text[text.find("surge, from"):].splitlines() if l.startswith(("  bystanders' reads", "  hot")) or "surge:" in l or "right" in l or "budget" in l or "rror" in l], sep="\n")
    print([l[:150] for l in open(work + "/8000.log") if "later" in l])
finally:
    for p in all + routers: p.kill(); p.wait()
    shutil.rmtree(work)
