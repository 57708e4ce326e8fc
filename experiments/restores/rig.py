"""The cluster of real processes and the signing client of the operators' experiments."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../operator"))
from hs import *
def restore(c, arn, t): c.call("RestoreTableFromBackup", BackupArn=arn, TargetTableName=t); c.active(t)
def uuid7(): return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | uuid.uuid4().int & (1 << 62) - 1))
