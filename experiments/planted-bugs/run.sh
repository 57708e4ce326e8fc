#!/usr/bin/env bash
# Plants each bug in a copy of HEAD, and checks that a test catches it there.
#
#   experiments/planted-bugs/run.sh                  the simulation, with its default seeds
#   experiments/planted-bugs/run.sh COMMAND...       any other test, run from the copy's root
#   BUGS=ack-before-sync experiments/planted-bugs/run.sh
#
# A bug counts as caught only if the command fails and names a broken promise.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
[ $# -gt 0 ] || set -- go test ./internal/lab/sim -run Seeds
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git -C "$here/../.." archive HEAD | tar -x -C "$copy"
cd "$copy"

missed=0
for bug in ${BUGS:-$(basename -s .patch "$here"/*.patch)}; do
  git apply "$here/$bug.patch"
  if ! "$@" >output 2>&1 && grep -q BROKEN output; then
    echo "$bug: caught, in $(grep -c 'broke promises' output) runs"
    sed -n 's/.*BROKEN, [0-9]* times: //p' output | sort | uniq -c | sort -rn
  else
    echo "$bug: MISSED"
    tail -5 output
    missed=1
  fi
  git apply --reverse "$here/$bug.patch"
done
exit $missed
