#!/usr/bin/env bash
# series.sh FILE: plays the runs that FILE lists, three at a time on 30 cores. A line is: [NAME=value...] run.sh's arguments.
here=$(cd "$(dirname "$0")" && pwd)
for lane in 0 1 2; do
  awk -v lane=$lane '(NR - 1) % 3 == lane' "$1" | while read -ra words; do
    settings=(CPUS=$((lane * 10 + 2))-$((lane * 10 + 11)))
    while [[ $words == *=* ]]; do settings+=("$words"); words=("${words[@]:1}"); done
    env "${settings[@]}" "$here/run.sh" "${words[@]}" < /dev/null
  done &
done
wait
