#!/usr/bin/env bash
# Usage: bench/recording.sh NODES RUN_FLAGS...
#
# What a recording costs: plays the same run without one and with one, and prints the figures of each.
#
#     bench/recording.sh 3 --scenario peak --players 10000 --warm-up 10 --seconds 20
set -euo pipefail
cd "$(dirname "$0")/.."
export BIN=${BIN:-${CARGO_TARGET_DIR:-target}/release}

# Records until the load generator has written its report, or failed.
record() {
    "$BIN/tidefall" record --cluster "$WORLD" --out "$WORLD/trace.zst" &
    until grep -qsE '^ *(audit|error)' "$WORLD/load.log"; do sleep 1; done
    echo "The recorder's processor time, and its memory in KiB: $(ps -o cputime=,rss= $!)"
    kill $!
    wait
}
export -f record

bench/play.sh "$@"
DURING=record bench/play.sh "$@"
