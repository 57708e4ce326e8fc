"""F95: behind nginx on port 80 with "proxy_set_header Host $host", SDKs are served, and commands are told that their secret is wrong.

--control has nginx pass on $http_host. It needs a network namespace of its own, for the port."""
from balancers import *


def case(control):
    with Cluster("--nodes", "3", "--routers", "1", "--controls", "1") as c:
        nginx(c, 80, host="$http_host" if control else "$host")
        make_table(c.client(address="127.0.0.1"), "scores")
        result = c.command("tables", "--endpoints", "http://127.0.0.1")
        print("boto3 has made a table. heatsink tables:", result.stdout, result.stderr)
        return result.returncode != 0


main(case)
