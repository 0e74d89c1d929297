#!/usr/bin/env bash
# Usage: bench/play.sh NODES RUN_FLAGS...
#
# Plays one run of Tidefall on a new local cluster, prints its figures in a line, and cleans up.
# Build first: cargo build --release.
#
#     bench/play.sh 3 --scenario peak --players 2000
#
# UP_FLAGS go to `cluster up`. REPORT names the report. DURING is a command that runs beside the load, with
# the cluster's folder in WORLD. GAME is another build of `tidefall`, for the same load generator to play on.
# With RESTART=1 it then stops the cluster, starts it on the same data, and plays again.
set -euo pipefail
cd "$(dirname "$0")/.."
target=${CARGO_TARGET_DIR:-target}
bin=${BIN:-$target/release}
report=${REPORT:-$target/report.json}
game=${GAME:-$bin/tidefall}
nodes=$1
shift

WORLD=$(mktemp -d "$target/bench.XXXXXX")
export WORLD
clean_up() {
    "$game" cluster down --dir "$WORLD" >/dev/null || true
    rm -rf "$WORLD"
}
trap clean_up EXIT

play() {
    # shellcheck disable=SC2086
    scripts/tools.sh "$game" cluster up --dir "$WORLD" --nodes "$nodes" ${UP_FLAGS:-} >/dev/null
    bash -c "${DURING:-}" &
    rm -f "$report"
    "$bin/tidefall-load" run --cluster "$WORLD" --report "$report" "$@" >"$WORLD/load.log" 2>&1 || tail -n 5 "$WORLD/load.log"
    wait
    bench/line.py "$report"
}
play "$@"
if [[ -n ${RESTART:-} ]]; then
    "$game" cluster down --dir "$WORLD" >/dev/null
    play "$@"
fi
