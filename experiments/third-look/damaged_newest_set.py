"""A schedule keeps one set. A byte of the next is changed before control reviews it, and the sound set must then stay. --control changes nothing, and expects it to go."""
from look import *
import glob


def run():
    c = Cluster(cflags=["--backup-every", "12s", "--backup-keep", "12s"])
    c.create("scores")
    c.fill("scores", [dict(pk=S(i), v=S(os.urandom(200).hex())) for i in range(200)])
    files = lambda: {f for f in glob.glob(c.dir + "/backups/**/*", recursive=True) if os.path.isfile(f) and os.path.getsize(f) > 20000}
    sound = until(files, 40)
    while not (new := {f for f in files() - sound if "tmp" not in os.path.basename(f)}):
        time.sleep(.001)
    for name in new if not CONTROL else ():
        with open(name, "r+b") as f:
            f.seek(9000)
            byte = f.read(1)[0]
            f.seek(9000)
            f.write(bytes([byte ^ 1]))
    time.sleep(9)
    log(new, [s["Status"] for s in c.sets()], [line[-250:] for line in c.logs("c0").splitlines() if "kept" in line])
    return bool(sound <= files()) == CONTROL


main(run)
