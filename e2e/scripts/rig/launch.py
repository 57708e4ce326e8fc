"""The two ways to start a cluster: process by process, and with `heatsink dev`."""
import glob
from rig.client import *


class Folder:
    """A temporary folder, and the processes that were started for it. All go when the script ends, but KEEP=1 keeps the files."""

    def __init__(self, bin):
        self.bin, self.dir, self.launched, self.closed = bin, tempfile.mkdtemp(prefix="heatsink-"), [], False
        self.connections = Connections()
        atexit.register(self.__exit__)

    def launch(self, name, argv, **how):
        with open(f"{self.dir}/{name}.log", "ab") as output:
            self.launched.append(process := subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=output, stderr=output, **how))
        return process

    def logs(self, name): return open(f"{self.dir}/{name}.log", errors="replace").read()

    def end(self):
        for process in self.launched: process.kill()
        for process in self.launched: process.wait()

    def __enter__(self): return self

    def __exit__(self, *_):
        if self.closed: return
        self.closed = True
        self.end()
        if os.environ.get("KEEP"): print("kept", self.dir)
        else: shutil.rmtree(self.dir, ignore_errors=True)


class ByHand(Folder):
    """A new cluster's secrets and marks. A subclass starts its processes, and then calls found."""

    def __init__(self, bin=BIN):
        self.marks = tempfile.mkdtemp(prefix="marks-", dir="/dev/shm")
        super().__init__(bin)
        self.secrets = self.dir + "/secrets"
        subprocess.run([bin, "init", "--secrets", self.secrets, "--access-key", AK, "--secret-key", SK], check=True, stdout=subprocess.DEVNULL)

    def role(self, role, address, metrics, control):
        return [role, "--secrets", self.secrets, "--listen", address, "--metrics", metrics, "--control", control]

    def found(self, control):
        """Earlier releases have no such command, and need none."""
        if subprocess.run([self.bin, "found", "--help"], capture_output=True).returncode == 0:
            subprocess.run([self.bin, "found", "--secrets", self.secrets, "--control", control], check=True, timeout=60, stdout=subprocess.DEVNULL)

    def end(self):
        super().end()
        shutil.rmtree(self.marks, ignore_errors=True)


class Dev(Folder):
    """Each of its procs is an entry of cluster.json."""

    def __init__(self, *flags, patience=60):
        self.procs = []
        super().__init__(BIN)
        self.file = self.dir + "/c/cluster.json"
        self.dev = self.launch("dev", [BIN, "dev", "--dir", self.dir + "/c", "--port", "0", *map(str, flags)])
        poll(lambda: os.path.exists(self.file) or self.dev.poll() is not None, patience)
        if not os.path.exists(self.file):
            raise RuntimeError("the cluster did not start: " + self.logs("dev")[-600:])
        self.info = json.load(open(self.file))
        self.procs, self.key = self.info["processes"], (self.info["access_key"], self.info["secret_key"])

    def members(self, role): return [p for p in self.procs if p["role"] == role]
    def addresses(self, role): return [p["address"] for p in self.members(role)]
    def signal(self, p, sig): os.kill(p["pid"], sig)
    def restart(self, p, **how): p["pid"] = self.launch(p["name"], p["argv"], **how).pid
    def command(self, *words): return subprocess.run([BIN, *words, "--cluster", self.file], capture_output=True, text=True, cwd=self.dir)

    def alive(self, p):
        try:
            return open(f"/proc/{p['pid']}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
        except OSError:
            return False

    def kill_all(self):
        for p in self.procs:
            try:
                if self.dir in open(f"/proc/{p['pid']}/cmdline").read(): self.signal(p, signal.SIGKILL)  # its ID may have passed to another
            except OSError: pass

    def end(self):
        held = {os.path.realpath(fd) for p in self.procs for fd in glob.glob(f"/proc/{p['pid']}/fd/*")}
        self.kill_all()
        self.dev.terminate()
        poll(lambda: self.dev.poll() is not None, 15)
        super().end()
        subprocess.run(["rm", "-f", *(mark for mark in held if mark.startswith("/dev/shm/heatsink-"))])
