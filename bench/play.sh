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
# With RESTART=1 it then plays again from a cold start: after the load generator has read the world, the cluster is stopped,
# its files are taken out of the kernel's cache, and it is started on the same data. Objects stay in the cells that had them.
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

up() {
    # shellcheck disable=SC2086
    scripts/tools.sh "$game" cluster up --dir "$WORLD" --nodes "$nodes" ${UP_FLAGS:-} >/dev/null
}

restart() {
    "$game" cluster down --dir "$WORLD" >/dev/null &&
        find "$WORLD" -type f -exec sync {} \; -exec dd if={} iflag=nocache count=0 status=none \; && up
}

play() {
    rm -f "$WORLD/load.log"
    bash -c "${DURING:-}" &
    rm -f "$report"
    "$bin/tidefall-load" run --cluster "$WORLD" --report "$report" "$@" >"$WORLD/load.log" 2>&1 || tail -n 5 "$WORLD/load.log"
    wait
    bench/line.py "$report"
}
up
play "$@"
if [[ -n ${RESTART:-} ]]; then
    { declare -p game nodes; declare -f up restart; echo restart; } >"$WORLD/restart.sh"
    play "$@" --before-connecting 'bash "$WORLD/restart.sh"'
fi
