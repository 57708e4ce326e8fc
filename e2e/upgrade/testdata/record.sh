#!/usr/bin/env bash
# Records what a commit's build leaves on its disks, as COMMIT.zip in this folder: record.sh COMMIT
# List the commit in releases, in ../releases_test.go, first. A fixture is recorded once, and then never changes.
set -euo pipefail
commit=$1
cd "$(dirname "$0")/.."
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git -C ../.. archive "$commit" | tar -x -C "$source"
go build -C "$source" -o heatsink ./cmd/heatsink
go test . -count=1 -run "OpenWhole/$commit|IsRefused/$commit" -record "$source/heatsink"
