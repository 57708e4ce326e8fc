"""An export of odd files, whose keys repeat within and between them, is imported by runs that are killed, beside nodes that crash.
The table must end with each key's last line, and the last run must count every item once. --control: nothing is killed."""
from rig.machines import *
import gzip

LINES = int(os.environ.get("LINES", 6000))


def export(folder):
    """Returns the items that are to stay."""
    os.mkdir(folder)
    last = {}
    for number, count in enumerate((LINES * 2 + 1, 0, 1, 5000, 0, 40, LINES, 17)):
        items = [dict(pk=S(random.randrange(LINES * 3)), v=S(f"{number}/{i}" + "x" * (120000 if count == 40 else 0))) for i in range(count)]
        last.update({i["pk"]["S"]: i for i in items})
        text = "".join(json.dumps(dict(Item=i)) + random.choice(("\n", "\n", "\r\n", "\n \n")) for i in items).rstrip().encode()
        cut = random.randrange(len(text) + 1)
        with open(f"{folder}/{number}.json.gz", "wb") as file: file.write(gzip.compress(text[:cut]) + gzip.compress(text[cut:]))
    return list(last.values())


def run():
    c = Site(cflags=["--ceiling", "10000"])
    items, command = export(c.dir + "/export"), ("import", "--partition-key", "pk", "--json", "players", "export")
    kills = 0
    while not CONTROL and kills < int(os.environ.get("ROUNDS", 3)):
        importing = c.spawn(*command)
        try:
            importing.wait(random.uniform(.5, 5))
            break
        except subprocess.TimeoutExpired:
            importing.send_signal(random.choice((signal.SIGKILL, signal.SIGINT)))
            importing.wait(60)
        kills += 1
        c.kill(n := random.choice(c.named("n")))
        c.start(n)
    status, out = c.cli(*command, t=300)
    log(kills, "kills;", len(items), "items;", status, out[-400:])
    return status or canon(c.scan("players")) != canon(items) or f'"Items":{len(items)},' not in re.sub(r"\s", "", out)


main(run)
