#!/usr/bin/env bash
# Usage: demo.sh check [PLAYERS] [SECONDS] | play [PORT]
#
# `check` plays Tidefall on three nodes with simulated players, and leaves nothing behind but the report.
# `play` serves it to a browser. Each makes a world of its own, since the check must know of every task.
set -euo pipefail
cd "$(dirname "$0")/.."

target=${CARGO_TARGET_DIR:-target}
bin=$target/release

cargo build --release --locked -p tidefall -p tidefall-load

# Not in /tmp, which may be in memory and would flatter the syncs.
world=$(mktemp -d "$target/demo.XXXXXX")
clean_up() {
    trap '' INT TERM HUP
    if [[ -e $world/cluster.json ]]; then "$bin/tidefall" cluster down --dir "$world" >/dev/null; fi
    rm -rf "$world"
}
trap clean_up EXIT
trap 'exit 130' INT TERM HUP

if [[ $1 == play ]]; then
    scripts/web.sh build
    echo
    node games/tidefall/web/dist/src/host/main.js "$bin" "$world" "${2:-}"
    exit
fi

# The nodes and the simulated players share this machine.
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
players=${2:-$((cores < 16 ? 125 * cores : 2000))}

"$bin/tidefall" cluster up --dir "$world" --nodes 3
echo
"$bin/tidefall-load" run --cluster "$world" --scenario peak --players "$players" \
    --warm-up 5 --seconds "${3:-20}" --report "$target/demo-report.json"
