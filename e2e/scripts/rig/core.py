"""What every script has: its arguments, its verdict, and some small helpers."""
import atexit, collections, http.client, json, os, random, re, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, uuid
from concurrent.futures import ThreadPoolExecutor

# The rig has fixed ports, mounts disks and changes the firewall.
if os.environ.get("OUTER_NETWORK") in (None, os.readlink("/proc/self/ns/net")):
    sys.exit("start a script with e2e/scripts/run")

BIN, OLD = os.environ["HEATSINK"], os.environ.get("HEATSINK_OLD")
CONTROL = "--control" in sys.argv  # leave the trigger out
PLANT = next((a[8:] or "yes" for a in sys.argv if a.split("=")[0] == "--plant"), "")  # the script itself does wrong, to show that its check can fail
T0 = time.time()


def judge(test):
    """Runs test(), which returns whether its bug showed, and ends the script with that verdict. A crash, in any thread, leaves none."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    crashes = []
    threading.excepthook = lambda crash: (crashes.append(crash), threading.__excepthook__(crash))
    try:
        status = 1 if test() else 0
    except BaseException:
        traceback.print_exc()
        status = 2
    if crashes:
        status = 2
    atexit._run_exitfuncs()
    print("\n%s\n" % ["verdict: held", "verdict: broken", "the script or its rig failed"][status], end="", flush=True)
    os._exit(status)  # without waiting for its loads


def log(*words): print("%6.1f %s\n" % (time.time() - T0, " ".join(map(str, words))), end="", flush=True)
def sh(command): subprocess.run(command, shell=True, check=True)
def nft(rules): subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)
def new_id(): return str(uuid.uuid4())


def bg(f, *args):
    thread = threading.Thread(target=f, args=args, daemon=True)
    thread.start()
    return thread


def pmap(f, things, threads=16):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(f, things))


def poll(f, seconds, step=.1):
    """Returns the first true result of f, or None once the time is up."""
    end = time.time() + seconds
    while time.time() < end:
        if result := f():
            return result
        time.sleep(step)


def tool(name, folder):
    """Builds one of the programs in tools, and returns its path."""
    path = os.path.join(folder, name)
    if not os.path.exists(path):
        subprocess.run(["go", "build", "-buildvcs=false", "-o", path, "./" + name], cwd=os.path.dirname(__file__) + "/tools", check=True)
    return path


def S(text): return {"S": str(text)}
def N(number): return {"N": str(number)}
def schema(*names): return [{"AttributeName": n, "KeyType": t} for n, t in zip(names, ("HASH", "RANGE")) if n]
def definitions(types): return [{"AttributeName": n, "AttributeType": t} for n, t in types.items()]
def units(read, write=None): return {"ReadCapacityUnits": read, "WriteCapacityUnits": write or read}
def own_tags(tags): return [{"Key": "heatsink:" + k, "Value": str(v)} for k, v in tags.items()]
def is_active(table): return table.get("TableStatus") == "ACTIVE" and all(g["IndexStatus"] == "ACTIVE" for g in table.get("GlobalSecondaryIndexes") or [])
