"""Lets a script use the rig of another folder."""
import os, sys
sys.dont_write_bytecode = True
EXPERIMENTS = os.path.join(os.path.dirname(os.path.abspath(__file__)), "..")
def rig_of(folder): sys.path.insert(0, os.path.join(EXPERIMENTS, folder))
