"""heatsink prepare says that the table is prepared, but has announced other keys than those that it was given (P64, P85).

A listed key gets a partition of its own, which shows whether it was announced. --control tries only the plain forms.
"""
import json, os, time
from exports import command
from rig import Cluster, index, main, make_table

KEYS = ["cup#zürich-%d" % i for i in range(16)]
LINES = "".join(key + "\r\n" for key in KEYS)
BUDGET = {"ProvisionedThroughput": {"ReadCapacityUnits": 100, "WriteCapacityUnits": 100}}  # one partition to begin with
PLAIN = {"crlf": (LINES.encode(), ""), "index": (LINES.encode(), "/index/by-cup")}
OTHERS = {
    "utf-8-bom": (LINES.encode("utf-8-sig"), ""),  # a spreadsheet's "CSV UTF-8"
    "utf-16": (LINES.encode("utf-16"), ""),  # Windows PowerShell's >
    "cp1252": (LINES.encode("cp1252"), ""),
    "no-such-index": (LINES.encode(), "/index/by_cup"),
}


def case(control):
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        db, shown = cluster.client(), False
        ask = lambda *words: json.loads(cluster.command(*words, "--json").stdout)
        for name, (text, suffix) in (PLAIN if control else OTHERS).items():
            make_table(db, name, types={"cup": "S"}, GlobalSecondaryIndexes=[{**index("by-cup", "cup"), **BUDGET}], **BUDGET)
            with open(os.path.join(cluster.dir, "keys.txt"), "wb") as f:
                f.write(text)
            if command(cluster, "prepare", name + suffix, "--keys-file", "keys.txt", "--for", "1h")[0] != 0:
                if control:
                    raise RuntimeError("a plain file was rejected")
                continue
            for _ in range(60):
                time.sleep(1)
                if not ask("prepare", name)["Announcement"].get("Spreading"):
                    break
            meant = name + (suffix and "/index/by-cup")
            apart = len({place["PartitionId"] for place in ask("locate", meant, *KEYS)["Locations"]})
            print("  %s: the %d keys are in %d partitions" % (name, len(KEYS), apart))
            shown = shown or apart < len(KEYS)
        return shown


main(case)
