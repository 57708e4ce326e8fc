#!/usr/bin/env bash
# One opening, with each node behind a link of its own. It appends a line to $RIG_OUT, for report.py, and needs root for its network namespace.
#   [HEATSINK=build] [CPUS=first-last] [RIG_PACKETS=cap] [HS_SKIP=1] run.sh LABEL ROUTERS SEED [flags of bench tournament]
label=$1 routers=$2 seed=$3; shift 3
export RIG_LABEL=$label RIG_ROUTERS=$routers RIG_OUT=${RIG_OUT:-runs.jsonl}
# Nodes get the first quarter of the cores, the measured clients the next core, the flood a quarter, and routers the rest.
CPUS=${CPUS:-0-11}; first=${CPUS%-*} last=${CPUS#*-}; quarter=$(((last - first + 1) / 4))
export RIG_NODE_CPUS=$(seq -s, $first $((first + quarter - 1))) RIG_MEASURED_CPUS=$((first + quarter))
export RIG_FLOOD_CPUS=$(seq -s, $((first + quarter + 1)) $((first + 2 * quarter))) RIG_ROUTER_CPUS=$(seq -s, $((first + 2 * quarter + 1)) $last)
if [ $quarter = 1 ]; then RIG_FLOOD_CPUS=$RIG_MEASURED_CPUS RIG_ROUTER_CPUS=$(seq -s, $((first + 2)) $last); fi
data=$(mktemp -d "${DATA:-/dev/shm}/throttles.XXXXXX")
trap 'rm -rf "$data"' EXIT
mkdir -p logs
[ $# = 0 ] && set -- --preset retries --budget 2000 --hot-keys 30
XDG_CACHE_HOME=$data TMPDIR=$data timeout 100 unshare -n taskset -c "$RIG_FLOOD_CPUS" "${HEATSINK:-./heatsink}" bench tournament \
  --nodes 6 --controls 1 --procs 1 --routers "$routers" --seed "$seed" --openings 1 --baseline-every 0 --quiet-rate 200 \
  --warm-up 2s --calm 3s --surge 9s "$@" > "logs/$label-$routers-$seed.txt" 2>&1 || echo "$label $routers $seed: exit $?"
