"""The rig of ../bugs/libraries, with a disk for control that loses unsynced pages and names."""
import os, sys
MINE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, MINE + "/../bugs/libraries/rig")
import glob, rig
from rig import *

class LossyDisk(rig.Disk):
    def __init__(s, c, at):
        prog = os.environ.get("CONTROLFS") or c.dir + "/controlfs"
        if not os.path.exists(prog):
            src = shutil.copytree(MINE + "/../bugs/disk/rig/faultfs", c.dir + "/src")
            subprocess.check_call(["patch", "-s", "main.go", MINE + "/faultfs.patch"], cwd=src)
            subprocess.check_call(["go", "build", "-buildvcs=false", "-o", prog, "."], cwd=src)
        os.makedirs(at); s.at, s.lock = at, threading.Lock()
        s.p = subprocess.Popen([prog, at], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert s.p.stdout.readline(), "the disk did not mount"

def lossy(): rig.Disk = LossyDisk

def power_cut(k, chance):
    if k.alive(): k.p.kill()
    k.disk.do("cut", name="cut", chance=chance); k.disk.clear()
    k.p.wait(40); k.disk.do("restore", name="cut"); k.forget_mark()

def folders(k): return sorted(glob.glob("[edo]*-*", root_dir=k.dir))
def all_ready(c): return all(k.ready() for k in c.controls)

def distant(c, seconds):
    """Puts three control processes behind proxies that add this delay each way. Call it before start."""
    if not seconds: return
    add = c.add
    def behind(name, role, port, args):
        p = add(name, role, port, args)
        if role == "control":
            p.argv[p.argv.index("--listen") + 1] = "127.0.0.2:%d" % port; p.argv += ["--advertise", p.addr]
            proxy = add("proxy%d" % port, "router", port, []); proxy.ready = lambda: True
            proxy.argv = [sys.executable, "-B", MINE + "/delay.py", str(seconds), str(port), str(port + 1)]; proxy.start()
        return p
    c.add = behind

class Tagging:
    """Clients that each keep changing a tag of a table of their own."""
    def __init__(s, c, clients):
        s.c, s.done, s.stopping = c, 0, False
        for i in range(clients): c.table("tagged%d" % i)
        for i in range(clients): threading.Thread(target=s.work, args=("tagged%d" % i,), daemon=True).start()
    def work(s, name):
        arn = s.c.must("DescribeTable", dict(TableName=name))["Table"]["TableArn"]
        while not s.stopping:
            if s.c.call("TagResource", dict(ResourceArn=arn, Tags=[dict(Key="a", Value=noise(10))]))[0] == 200: s.done += 1
            else: time.sleep(.01)
