#!/usr/bin/env bash
# Usage: bench/storms.sh [ROW...]
#
# Plays the storms and the faults on six nodes with a network's delays, with each placement, and prints a few lines for each run.
# Those who take part in a storm, or are hit by a fault, are shown apart from the rest. Build first: cargo build --release.
#
#     boss auction thrash      30,000 tasks a second of the storm, over 20,000 players
#     big-boss big-auction     150,000 hits and 100,000 bids a second on one object
#     excess                   EXCESS (450,000) hits a second: set it to three times what the boss can take
#     untidy roaming celebrities fickle friends bursts plunder decrees uniform crowd
#     surge                    for 20 s, SURGE (800,000) more tasks a second of ordinary play
#     sync                     in an auction, every sync stalls for 150 ms. It needs a C compiler
#     kill pause cut           the busiest node, at 150,000 tasks a second
#     kill-boss pause-boss cut-boss
#     stutter                  the busiest node stalls for 20 to 80 ms, three times a second, for a minute
#
# With no ROW it plays them all, which takes about an hour for each of ROUNDS (1). PLACEMENTS is "packed even", PLAYERS
# 20,000, and a storm's run is timed for TIMED (30) seconds. See also play.sh and failover.sh.
set -euo pipefail
cd "$(dirname "$0")/.."
(($#)) || set -- boss auction thrash big-boss big-auction excess untidy roaming celebrities fickle friends bursts uniform crowd \
    plunder decrees surge sync kill pause cut kill-boss pause-boss cut-boss stutter
players=${PLAYERS:-20000} work=$(mktemp -d) flags=${UP_FLAGS:-} failed=0
trap 'rm -rf "$work"' EXIT

play() { bench/play.sh 6 --players "$players" --seconds "${TIMED:-30}" --scenario "$@"; }

row() {
    case $1 in
    big-boss) play boss --storm-rate 150000 ;;
    big-auction) play auction --storm-rate 100000 ;;
    excess) play boss --storm-rate "${EXCESS:-450000}" ;;
    surge) TIMED=30 play surge --storm-rate "${SURGE:-800000}" ;;
    kill | pause | cut) bench/failover.sh "$1" 6 --players $((players * 3 / 2)) ;;
    *-boss) bench/failover.sh "${1%-boss}" --boss 6 --players "$players" ;;
    stutter) DOWN_FOR=60 bench/failover.sh stutter 6 --players "$players" --seconds 80 ;;
    sync)
        cc -shared -fPIC -o "$work/hang.so" crates/node/tests/process/hang.c &&
            LD_PRELOAD=$work/hang.so HANG_WHILE=$work/hang HANG_PATH=/ FAULT_AT=25 DOWN_FOR=0.15 \
                bench/failover.sh sync 6 --scenario auction --players "$players"
        ;;
    *) play "$1" ;;
    esac
}

for _ in $(seq "${ROUNDS:-1}"); do
    for name in "$@"; do
        for placement in ${PLACEMENTS:-packed even}; do
            echo "== $name, $placement"
            UNZONED_PLACEMENT=$placement UP_FLAGS="--round-trip-ms 2 --sync-ms 1 $flags" row "$name" || failed=1
        done
    done
done
exit "$failed"
