#!/usr/bin/env bash
# Plants each bug in a copy of HEAD, and checks that the tests catch it there.
#
#   e2e/planted/run.sh                             both tests, all bugs
#   e2e/planted/run.sh simulation                  one test: simulation or torture
#   e2e/planted/run.sh torture ack-before-sync     and only these bugs
#
# A bug counts as caught only if the test fails, and names the promise that the patch says it breaks.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
tests=${1:-simulation torture}
bugs=${*:2}
[[ $tests =~ ^(simulation|torture|simulation\ torture)$ ]] || { echo "usage: $0 [simulation|torture [BUG...]]" >&2 && exit 2; }
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/copy"
git -C "$here/../.." archive HEAD | tar -x -C "$work/copy"
git -C "$here" log -1 --format='at %h'
cd "$work/copy"

header() { sed -n "s/^$1: //p" "$here/$bug.patch"; }

simulation() { go test ./internal/lab/sim -vet=off -run "^$(header Seeds)$" -timeout 1h; }

torture() {
  rm -rf "$work/torture"
  go build -o "$work/bin/" ./cmd/...
  # shellcheck disable=SC2046 # the header holds several flags
  "$work/bin/heatsink-lab" torture --dir "$work/torture" --seed 1 $(header Torture)
}

# catches prints the seed of each run that broke the bug's promise, and how often it did.
catches() {
  awk -v promise="$(header Breaks)" '
    match($0, /seed [0-9]+ broke promises/) { seed = substr($0, RSTART + 5, RLENGTH - 20) }
    $1 == "BROKEN," && index($0, promise) { print seed, $2 }' "$work/output" | sort -n
}

status=0
for bug in ${bugs:-$(basename -s .patch "$here"/*.patch)}; do
  git apply "$here/$bug.patch"
  for test in $tests; do
    [ "$test" = simulation ] || [ -n "$(header Torture)" ] || continue # only the simulation looks for this one
    if ! "$test" >"$work/output" 2>&1 && [ -n "$(catches)" ]; then
      catches | awk -v what="$bug, $test" '{ seeds = seeds " " $1; times += $2 }
        END { print what ": caught. Violations: " times ". Seeds (" NR "):" seeds }'
    else
      echo "$bug, $test: MISSED"
      tail -5 "$work/output"
      status=1
    fi
  done
  git apply --reverse "$here/$bug.patch"
done
exit $status
