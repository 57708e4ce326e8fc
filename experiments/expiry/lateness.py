#!/usr/bin/env python3
"""How late do sessions expire in one partition? lateness.py HEATSINK SESSIONS FOLDER. It needs boto3.

The sessions' dates are spread evenly over a day. Once they are loaded, the next two minutes' are watched.
"""
import gzip, json, os, random, statistics, subprocess, sys, time
import boto3

heatsink, sessions, folder = sys.argv[1], int(sys.argv[2]), sys.argv[3]
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
os.makedirs(folder + "/export")
dev = subprocess.Popen([heatsink, "dev", "--dir", folder + "/cluster", "--port=0", "--nodes=3", "--routers=1", "--controls=1", "--ceiling=1000000"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    while not os.path.exists(folder + "/cluster/cluster.json"):
        time.sleep(1)
    cluster = json.load(open(folder + "/cluster/cluster.json"))
    db = boto3.client("dynamodb", endpoint_url="http://" + next(p["address"] for p in cluster["processes"] if p["role"] == "router"), region_name="local", aws_access_key_id=cluster["access_key"], aws_secret_access_key=cluster["secret_key"])
    first = int(time.time()) + 40 + sessions // 5000
    dates = [first + i * 86400 // sessions for i in range(sessions)]
    with gzip.open(folder + "/export/all.json.gz", "wt", 1) as f:
        for i in random.sample(range(sessions), sessions):
            print(json.dumps({"Item": {"pk": {"S": f"s{i}"}, "until": {"N": str(dates[i])}, "data": {"S": os.urandom(100).hex()}}}), file=f)
    subprocess.run([heatsink, "import", "sessions", folder + "/export", "--partition-key=pk", "--copy-budget=100000", "--cluster", folder + "/cluster/cluster.json", "--checkpoint", folder + "/checkpoint"], check=True)
    db.update_time_to_live(TableName="sessions", TimeToLiveSpecification={"Enabled": True, "AttributeName": "until"})
    subprocess.run([heatsink, "partitions", "sessions", "--cluster", folder + "/cluster/cluster.json"])
    watched, late = {i for i in range(sessions) if dates[i] < first + 120 and i % (1 + sessions // 100_000) == 0}, []
    while watched and time.time() < first + 200:
        for i in [i for i in watched if dates[i] < time.time()]:
            if "Item" not in db.get_item(TableName="sessions", Key={"pk": {"S": f"s{i}"}}, ConsistentRead=True):
                watched.remove(i)
                late.append(time.time() - dates[i])
        time.sleep(0.2)
    print(f"{len(late)} expired, {statistics.median(late or [0]):.1f} s late at the median and {max(late or [0]):.1f} at most; {len(watched)} were still there 80 s after the last date")
finally:
    dev.terminate()
    dev.wait()
