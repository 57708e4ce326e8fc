"""H105: with one of two routers paused, half of all commands fail after 18 s and blame control, without trying the other router.

--control kills that router instead."""
from concurrent.futures import ThreadPoolExecutor
from balancers import *


def case(control):
    with Cluster("--nodes", "3", "--routers", "2", "--controls", "1") as c:
        make = lambda: json.loads(c.command("keys", "create", "--tables", "a*", "--rights", "read", "--json").stdout)["AccessKey"]["AccessKeyId"]
        commands = [("keys", "revoke", make()) for _ in range(6)] + [("tables",), ("status",)] * 6
        pid = c.members("router")[1]["pid"]
        os.kill(pid, signal.SIGKILL if control else signal.SIGSTOP)
        try:
            results = list(ThreadPoolExecutor(len(commands)).map(lambda words: c.command(*words), commands))
        finally:
            if not control:
                os.kill(pid, signal.SIGCONT)
        failed = [(words[:2], r.stderr.strip()) for words, r in zip(commands, results) if r.returncode]
        print(len(failed), "of", len(commands), "commands failed", *sorted(set(failed)))
        return bool(failed)


main(case)
