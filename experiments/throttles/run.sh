#!/usr/bin/env bash
# One opening, with each node behind a link of its own. It appends a line to $RIG_OUT, for report.py, and needs root for its network namespace.
#   [HEATSINK=build] [CPUS=first-last] [RIG_PACKETS=cap] [HS_SKIP=1] run.sh LABEL ROUTERS SEED [flags of bench tournament]
label=$1 routers=$2 seed=$3; shift 3
export RIG_LABEL=$label RIG_ROUTERS=$routers RIG_OUT=${RIG_OUT:-runs.jsonl}
# Nodes get about a quarter of the cores, the measured clients one, the flood a fifth, and routers the rest. Under five, all clients share one.
CPUS=${CPUS:-0-9}; first=${CPUS%-*} last=${CPUS#*-}; cores=$((last - first + 1))
measured=$((first + (cores + 2) / 4)); flood=$((measured + cores / 5))
export RIG_NODE_CPUS=$(seq -s, $first $((measured - 1))) RIG_MEASURED_CPUS=$measured
export RIG_FLOOD_CPUS=$(seq -s, $((measured + (cores >= 5))) $flood) RIG_ROUTER_CPUS=$(seq -s, $((flood + 1)) $last)
data=$(mktemp -d "${DATA:-/dev/shm}/throttles.XXXXXX")
trap 'rm -rf "$data"' EXIT
mkdir -p logs
[ $# = 0 ] && set -- --preset retries --budget 2000 --hot-keys 30
XDG_CACHE_HOME=$data TMPDIR=$data timeout 100 unshare -n taskset -c "$RIG_FLOOD_CPUS" "${HEATSINK:-./heatsink}" bench tournament \
  --nodes 6 --controls 1 --procs 1 --routers "$routers" --seed "$seed" --openings 1 --baseline-every 0 --quiet-rate 200 \
  --warm-up 2s --calm 3s --surge 9s "$@" > "logs/$label-$routers-$seed.txt" 2>&1 || echo "$label $routers $seed: exit $?"
