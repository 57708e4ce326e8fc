#!/usr/bin/env python3
"""Times an import on cores 0 to 15, into six nodes on cores 16 to 31: run.py HEATSINK MEGABYTES FOLDER. The export is kept for later runs."""
import base64, gzip, json, multiprocessing, os, random, subprocess, sys, tempfile, time

heatsink, megabytes, folder = sys.argv[1], int(sys.argv[2]), sys.argv[3]
export, FILES = f"{folder}/export-{megabytes}", 24


def write(n):
    r, left = random.Random(n), megabytes * 1e6 / FILES
    with gzip.open(f"{export}/{n}.json.gz", "wt", 1) as f:
        while left > 0:
            data = base64.b64encode(r.randbytes(r.choice([200, 700, 1400, 3000, 6000]))).decode()
            print(json.dumps({"Item": {"pk": {"S": f"{n}-{left}"}, "level": {"N": str(r.randrange(99))}, "data": {"S": data}}}), file=f)
            left -= len(data) + 30


if not os.path.exists(export):
    os.makedirs(export)
    multiprocessing.Pool().map(write, range(FILES))
with tempfile.TemporaryDirectory(dir=folder) as work:
    dev = subprocess.Popen(["taskset", "-c", "16-31", heatsink, "dev", "--dir", work, "--port=0", "--ceiling=10000"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while not os.path.exists(work + "/cluster.json"):
            time.sleep(0.2)
        began = time.time()
        said = subprocess.run(["taskset", "-c", "0-15", heatsink, "import", "players", export, "--partition-key=pk", "--copy-budget=400000", "--cluster", work + "/cluster.json",
                               "--checkpoint", work + "/checkpoint"], capture_output=True, text=True)
        took, used = time.time() - began, os.times()
        print(*(said.stderr + said.stdout).splitlines()[-4:], f"{megabytes} MB: {megabytes / took:.1f} MB/s, {took:.1f} s, {used.children_user + used.children_system:.0f} CPU s with any made files", sep="\n")
    finally:
        dev.terminate()
        dev.wait()
