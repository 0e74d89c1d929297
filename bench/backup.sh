#!/usr/bin/env bash
# Usage: bench/backup.sh [NODES [RUN_FLAGS...]]
#
# Takes a backup in the middle of a run of `peak`, and prints how the players came through. Then restores the
# backup on two more nodes than it came from, and audits that world.
#
#     bench/backup.sh 3 --players 25000
#
# The backup starts BACKUP_AT (20) seconds after the start of the warm-up, with BACKUP_FLAGS. The run should outlast
# it: compare the time that it prints. See also play.sh.
set -euo pipefail
cd "$(dirname "$0")/.."
target=${CARGO_TARGET_DIR:-target}
nodes=${1:-3}
shift || true
[[ $* =~ --(players|trace) ]] || set -- "$@" --players 20000
[[ $* =~ --(scenario|trace) ]] || set -- "$@" --scenario peak
[[ $* == *--seconds* ]] || set -- "$@" --seconds 90

export BIN=${BIN:-$target/release}
KEPT=$(mktemp -d "$target/backup.XXXXXX")
export KEPT
clean_up() {
    "$BIN/tidefall" cluster down --dir "$KEPT/world" >/dev/null 2>&1 || true
    rm -rf "$KEPT"
}
trap clean_up EXIT

# The load generator says "connecting" once its players are in, just before it starts.
# shellcheck disable=SC2016
export DURING='
    until grep -qs "connecting\|error:" "$WORLD/load.log"; do sleep 0.1; done
    sleep "${BACKUP_AT:-20}"
    "$BIN/tidefall" backup --cluster "$WORLD" --to "$KEPT/backup" ${BACKUP_FLAGS:-} 2>&1 | grep -v ": copied"'
bench/play.sh "$nodes" "$@"

SECONDS=0
scripts/tools.sh "$BIN/tidefall" cluster up --dir "$KEPT/world" --nodes $((nodes + 2)) --restore "$KEPT/backup" | grep Restored
echo "The restore took $SECONDS s"
"$BIN/tidefall-load" audit --cluster "$KEPT/world"
