"""Writes exports, imports them, and reads tables back."""
import gzip, json, os, subprocess


def command(cluster, *words, patience=40):
    """Returns the exit status, which is None if it was still running, and what it printed."""
    try:
        done = subprocess.run([cluster.bin, *words, "--cluster", cluster.file], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, cwd=cluster.dir, timeout=patience)
        status, text = done.returncode, done.stdout.decode()
    except subprocess.TimeoutExpired as late:
        status, text = None, (late.stdout or b"").decode()
    print("  heatsink", *words[:2], "->", status, "|", "".join(text.strip().splitlines()[-1:])[:400])
    return status, text


def scan(db, table):
    return [i for page in db.get_paginator("scan").paginate(TableName=table, ConsistentRead=True) for i in page["Items"]]
