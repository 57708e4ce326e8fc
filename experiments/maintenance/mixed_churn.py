"""mixed_churn.py SEED SECONDS FAULTS [--big]: control's churn on a cluster that begins as 0.3, and whose processes come back as either release."""
import os, runpy, sys
sys.dont_write_bytecode = True
RIG = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../bugs/control/rig"); sys.path.insert(0, RIG)
import rig
start, lock = rig.Proc.start, rig.threading.Lock()
def either(p):
    with lock:
        which = "HEATSINK" if os.path.exists(p.log) and rig.random.random() < .6 else "HEATSINK_OLD"
        p.c.bin = os.environ[which]; rig.log("start", p.name, which); start(p)
rig.Proc.start = either
runpy.run_path(RIG + "/churn.py") if os.environ.get("RIG_INSIDE") else rig.main(None)
