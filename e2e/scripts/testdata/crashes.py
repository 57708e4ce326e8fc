"""Finds its bug, but for the crash that its argument names."""
from rig.core import *

if sys.argv[1] == "on import":
    import a_module_that_is_gone


def test():
    if sys.argv[1] == "later": raise KeyError
    if sys.argv[1] == "by exiting": sys.exit(1)
    if sys.argv[1] == "in a thread": bg(lambda: 1 / 0).join()
    return True


judge(test)
