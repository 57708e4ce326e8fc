"""Looks for an import that fails, or a name that is defined nowhere, in the scripts that are named. It runs none of them."""
import ast, builtins, symtable
from rig.core import *


def missing(path):
    source, known, used = open(path).read(), {"__file__": path, "__name__": path, **vars(builtins)}, set()
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, (ast.Import, ast.ImportFrom)):
            exec(ast.unparse(node), known)
    scopes = [symtable.symtable(source, path, "exec")]
    for scope in scopes:
        scopes += scope.get_children()
        for symbol in scope.get_symbols():
            if scope is scopes[0] or symbol.is_global():
                if symbol.is_assigned(): known[symbol.get_name()] = None
                if symbol.is_referenced(): used.add(symbol.get_name())
    if lacking := used - set(known):
        print(path, "lacks", *lacking)
    return lacking


judge(lambda: [path for path in sys.argv[1:] if missing(path)])
