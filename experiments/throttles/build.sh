#!/usr/bin/env bash
# build.sh OUTPUT [PATCH...]: builds a copy of the working tree, with those patches and then counts.patch.
set -e
here=$(cd "$(dirname "$0")" && pwd) output=$(realpath -m "$1"); shift
copy=$(mktemp -d); trap 'rm -rf "$copy"' EXIT
cp -r cmd internal go.mod go.sum "$copy"
for patch in "$@" "$here/counts.patch"; do patch -s -p1 -d "$copy" < "$patch"; done
cd "$copy" && go build -trimpath -buildvcs=false -o "$output" ./cmd/heatsink
