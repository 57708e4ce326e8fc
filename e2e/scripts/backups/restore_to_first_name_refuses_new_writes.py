"""In one cluster, with no fault, a table is restored under a second name, and a backup of that under the first. It must then take new writes.
By default the table had 34,000 recent writes (--control: 100). --twice: it had 100, and goes on to the second name again.
--tidy: it had none, and its first backup is deleted once restored (--control keeps that)."""
from rig.cluster import *
def run():
    twice, tidy = "--twice" in sys.argv, "--tidy" in sys.argv
    c = Cluster(cflags=["--ceiling", "20000"]); c.create("blue", budget=20000)
    c.fill("blue", [dict(pk=S(i)) for i in range(0 if tidy else 100 if CONTROL or twice else 34000)])
    def move(old, new):
        arn = c.backup(old); c.drop(old); c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=new); c.active(new)
        if tidy and not CONTROL: until(lambda: c.call("DeleteBackup", BackupArn=arn), 20)
        return new
    t = move(move("blue", "green"), "blue")
    if twice and not CONTROL: t = move("blue", "green")
    time.sleep(4); refused = 0
    for i in range(8):
        try: c.once("PutItem", dict(TableName=t, Item=dict(pk=S(f"new{i}")))); log("written")
        except Err as e: refused += 1; log(e)
        time.sleep(.5)
    import boto3, botocore.config
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    sdk = boto3.client("dynamodb", endpoint_url="http://" + c.addr["r0"], region_name="local", aws_access_key_id=AK, aws_secret_access_key=SK, config=botocore.config.Config(retries=dict(total_max_attempts=1)))
    try: sdk.put_item(TableName=t, Item=dict(pk=S("sdk"))); log("boto3's first attempt was written")
    except sdk.exceptions.ClientError as e: log("boto3's first attempt:", e)
    return refused > 0
main(run)
