#!/usr/bin/env bash
# What a number of nodes cost a real etcd: `bench/crowd.sh 400`. See docs/scale.md.
# With `leases` after the number, it counts lost leases instead.
set -euo pipefail
cd "$(dirname "$0")/.."
nodes=${1:-400} example=${2:-crowd} port=${PORT:-23790}
url=http://127.0.0.1:$port data=$(mktemp -d)
[ -n "${CROWD:-}" ] || cargo build --release --locked -p unzoned-control --example "$example"
ulimit -n "$(ulimit -Hn)"
scripts/tools.sh etcd --data-dir "$data/etcd" --listen-client-urls "$url" --advertise-client-urls "$url" \
    --listen-peer-urls "http://127.0.0.1:$((port + 1))" >"$data/log" 2>&1 &
trap 'kill -CONT $!; kill $!; wait; rm -rf "$data"' EXIT
timeout "${WITHIN:-900}" "${CROWD:-${CARGO_TARGET_DIR:-target}/release/examples/$example}" "$url" "$nodes" $!
