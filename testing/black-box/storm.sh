#!/usr/bin/env bash
# Usage: BIN=FOLDER storm.sh boss|thrash [kill]
#
# A hot object, and thrash: a storm of 30,000 tasks a second on three nodes, with every answer checked by Tidefall's own
# players. With `kill`, a node is killed in the middle. It runs in a network of its own, and takes about eight cores.
set -euo pipefail
[[ -n ${ISOLATED:-} ]] || ISOLATED=1 exec unshare -nm "$0" "$@"
ip link set lo up
mount -t tmpfs none /dev/shm
bin=${BIN:-$(dirname "$0")/../../target/release}
world=$(mktemp -d)
trap '"$bin/tidefall" cluster down --dir "$world" >/dev/null; rm -rf "$world"' EXIT
"$bin/tidefall" cluster up --dir "$world" --cells-per-node 2 -- --memory 1GiB --gateways 1 >/dev/null
"$bin/tidefall-load" seed --cluster "$world" --players 5000 --accounts 5000
if [[ ${2:-} ]]; then
    (sleep 10 && kill -9 "$(ss -ltnpH | grep -o '"tidefall",pid=[0-9]*' | cut -d= -f2 | sort -u | head -1)") &
fi
"$bin/tidefall-load" run --cluster "$world" --scenario "$1" --warm-up 4 --seconds 12 --threads 2 --patience 60
