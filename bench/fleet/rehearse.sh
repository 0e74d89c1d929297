#!/usr/bin/env bash
# Usage: rehearse.sh [PLAYERS [ACCOUNTS]]
#
# Goes through all the scripts here on one Linux machine, with loopback addresses for servers: seeding that is cut
# short, a calm run, one in which a server is killed halfway, and one in which all lose their power.
# Build first: cargo build --release.
set -euo pipefail
cd "$(dirname "$0")/../.."
fleet=bench/fleet players=${1:-400} accounts=${2:-8000} target=${CARGO_TARGET_DIR:-target}
dir=$(mktemp -d "$target/fleet.XXXXXX")
proofs=$(mktemp -d /dev/shm/fleet.XXXXXX)
export SERVERS="127.0.9.1 127.0.9.2 127.0.9.3 127.0.9.4" ETCD="127.0.9.1 127.0.9.2 127.0.9.3"
export NODES_PER_SERVER=${NODES_PER_SERVER:-2} LOADERS=3 STATE=$dir/state RESULTS=$dir/results BIN=${BIN:-$target/release}
flags=(--memory 256MiB --cells-per-node 1 --proof-dir "$proofs")

clean_up() {
    # shellcheck disable=SC2046
    kill -KILL $(cat "$STATE"/*.pid) 2>/dev/null || true
    rm -rf "$dir" "$proofs"
}
trap clean_up EXIT

# Usage: on COUNT SCRIPT ARGUMENTS... Stands for whatever runs a command on many machines at once.
on() {
    local pids=() index pid status=0
    for ((index = 0; index < $1; index++)); do
        "$fleet/$2.sh" $index "${@:3}" &
        pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid" || status=$?; done
    return $status
}
sleep_until() { while (($(date +%s) < $1)); do sleep 0.1; done; }

on 3 etcd
on 4 nodes "${flags[@]}"
on 4 ready
timeout 1 "$BIN/tidefall-load" seed --cluster "ws://127.0.9.1:$((${PORT:-7000} + 10))" --players "$players" --accounts "$accounts" || true
on 3 seed --players "$players" --accounts "$accounts"

on 3 play $(($(date +%s) + 6)) --scenario peak --warm-up 2 --seconds 10
on 3 audit calm
"$fleet/merge.sh" "$target/calm.json" "$RESULTS"

start=$(($(date +%s) + 6))
on 3 play $start --scenario peak --warm-up 2 --seconds 20 &
playing=$!
sleep_until $((start + 10))
fault_at=$("$fleet/signal.sh" 3 KILL)
sleep_until $((start + 16))
"$fleet/nodes.sh" 3 "${flags[@]}"
wait $playing
on 3 recovery $start "$fault_at" 16
on 3 audit killed
"$fleet/merge.sh" "$target/killed.json" "$RESULTS"

start=$(($(date +%s) + 6))
on 3 play $start --scenario peak --warm-up 2 --seconds 30 &
playing=$!
sleep_until $((start + 8))
# shellcheck disable=SC2046
kill -KILL $(cat "$STATE"/*.pid)
sleep_until $((start + 10))
# A reboot takes the notes by which nodes prove their disks.
rm -rf "${proofs:?}"/*
on 3 etcd
on 4 nodes "${flags[@]}"
wait $playing
on 3 recovery $start 8
on 3 audit cut
"$fleet/merge.sh" "$target/cut.json" "$RESULTS"
du -k "$RESULTS"/*.summary
