#!/bin/bash
# Measures what a stream costs its table's writes on real processes. From the repository's root, on 32 idle cores:
#
#   experiments/history-cost/run.sh build
#   experiments/history-cost/run.sh "" NEW_AND_OLD_IMAGES NEW_IMAGE KEYS_ONLY
#
# Each view gets two clusters at once, for items of 256 and 1,000 bytes, and then a crowd on one key. Every put replaces the whole of an
# item with random text, which is the worst case for an old image. Nobody reads the streams.
set -eu
if [ "$1" = build ]; then
  copy=$(mktemp -d)
  cp -r cmd internal go.mod go.sum "$copy"
  sed -i 's|"NEW_AND_OLD_IMAGES"|os.Getenv("VIEW")|; s|^\tif t.Stream {|\tif os.Getenv("VIEW") != "" {|; s|^import (|&\n\t"os"|' "$copy/internal/cli/client/tables.go"
  go build -C "$copy" -o "$PWD/heatsink-view" ./cmd/heatsink
  exit
fi

# written prints the bytes that the nodes under a folder have sent to the disk.
written() {
  for process in /proc/[0-9]*; do
    if tr '\0' ' ' <"$process/cmdline" | grep -q " node .*$1"; then awk '/^write_bytes/ { print $2 }' "$process/io"; fi
  done 2>/dev/null | awk '{ sum += $1 } END { printf "%.0f", sum }'
}

puts() {
  local size=$1 cores=$2 rate=8000 dir
  dir=$(mktemp -d -p "$PWD")
  taskset -c "$cores" ./heatsink-view bench peak --parts=rate --reads=0 --skew=0 --rate=$rate --keys=30000 --item-size="$size" \
    --runs=1 --duration=20s --node-flag=--cache=64 --dir="$dir" >"$dir.out" 2>&1 &
  sleep 13
  local from began=$EPOCHREALTIME
  from=$(written "$dir")
  sleep 12
  local each
  each=$(awk "BEGIN { print int(($(written "$dir") - $from) / 3 / $rate / ($EPOCHREALTIME - $began)) }")
  wait
  echo "${VIEW:-none} $size: $each B a write on each disk; $(awk '$1 == "rate" && $2 == 1 { print $3 " a second, p99 " $5 " ms, nodes " $10 " µs"; exit }' "$dir.out")"
  rm -rf "$dir" "$dir.out"
}

for VIEW in "$@"; do
  export VIEW
  puts 256 0-15 &
  puts 1000 16-31
  wait
  if [ "$VIEW" = "" ] || [ "$VIEW" = NEW_AND_OLD_IMAGES ]; then
    echo "${VIEW:-none} crowd: $(./heatsink-view bench crowd --preset=counter --runs=1 --ceiling=500 --calm=2s --surge=5s 2>&1 | tail -1 | cut -d' ' -f2-5)"
  fi
done
