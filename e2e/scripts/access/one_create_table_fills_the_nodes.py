"""One CreateTable with heatsink:partitions=10000 and 20 global indexes. --control leaves out the indexes. The cluster is ended at 9 GB."""
import os, sys
from rig.access import *

def test(control):
    with Cluster(cap_mb=9000) as c:
        a = c.admin
        a.table("other")
        guest = a.new_key(["guest.*"], ["admin"], Limits={"Tables": 1, "Budget": 50})
        by = Bystander(a, ["other"])
        indexes = {} if control else {"GlobalSecondaryIndexes": [gsi(f"index{i}", "pk", budget=1) for i in range(20)]}
        print(guest("CreateTable", TableName="guest.t", KeySchema=schema("pk"), AttributeDefinitions=[{"AttributeName": "pk", "AttributeType": "S"}],
                    ProvisionedThroughput=units(1), Tags=[{"Key": "heatsink:partitions", "Value": "10000"}], **indexes))
        end, most, failed = time.time() + int(os.environ.get("WATCH", 80)), 0, 0
        while time.time() < end and not c.capped:
            time.sleep(5)
            most = max(most, a("DescribeCluster").body.get("Partitions", 0))
            status = a("DescribeTable", TableName="guest.t").body.get("Table", {}).get("TableStatus")
            got = by.take()
            failed += got["failed"]
            print(status, "partitions:", most, "MB:", c.rss(), "another table:", got)
            if control and status == "ACTIVE": break
        return c.capped or failed > 0
main(test)
