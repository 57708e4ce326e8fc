"""A stopped node's HEATSINK file is damaged, and another program fills its disk. It must start, and its table must be whole once there is room.
--catalog does that to the only control process. With --control the file is left alone."""
from rig.machines import *


def run():
    c = Site(3, 1, 1, nflags=["--reserve", "128"])
    c.create("scores", tags={"heatsink:partitions": "1", "heatsink:reshape": "off"})
    c.fill("scores", items := [dict(pk=S(i)) for i in range(50)])
    victim = "c0" if "--catalog" in sys.argv else "n0"
    folder = f"{c.dir}/{victim}"
    c.stop(victim)
    os.rename(folder, folder + ".old")
    os.mkdir(folder)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m,mode=700", "tmpfs", folder], check=True)
    atexit.register(subprocess.run, ["umount", "-l", folder])
    shutil.copytree(folder + ".old", folder, dirs_exist_ok=True)
    c.start(victim)
    c.check()
    until(lambda: subprocess.check_output(["find", folder, "-name", "BALLAST"]), 40, "a ballast")
    c.stop(victim)
    if not CONTROL:
        with open(folder + "/HEATSINK", "r+b") as f:
            f.write(b"?")
    subprocess.run(["dd", "if=/dev/zero", f"of={folder}/filler", "bs=1M"], capture_output=True)
    c.start(victim)
    time.sleep(12)
    log("".join(c.logs(victim).splitlines(True)[-4:]))
    if dead(c):
        return True
    os.remove(folder + "/filler")
    c.check()
    log("it lacks", lacking := len(set(canon(items)) - set(canon(c.scan("scores")))), "items")
    return lacking


main(run)
