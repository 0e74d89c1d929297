#!/usr/bin/env bash
# Usage: bench/peak.sh NODES PLAYERS [RUN_FLAGS...]
#
# Plays Tidefall's `peak` on Unzoned, and then the same rate and connections on the floor. Prints a line for each.
#
#     bench/peak.sh 6 60000 --warm-up 30 --seconds 60
#
# It builds first, unless BIN names a folder of programs. See play.sh for more settings.
set -euo pipefail
cd "$(dirname "$0")/.."
(($# >= 2)) || { sed -n '2s/# //p' "$0" >&2; exit 2; }
target=${CARGO_TARGET_DIR:-target}

[[ -n ${BIN:-} ]] || scripts/tools.sh cargo build --quiet --release --locked -p peers -p tidefall -p tidefall-load
bench/play.sh "$1" --scenario peak --players "$2" "${@:3}"
"${BIN:-$target/release}/peers" floor --nodes "$1" --players "$2" --under "$target"
