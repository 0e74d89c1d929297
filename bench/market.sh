#!/usr/bin/env bash
# Times the market on three nodes of this machine, and checks every answer.
# Usage: [UP='--cells-per-node 1'] market.sh [--listings N] [--players N] [--per-s N,N] [--seconds S] [--ending N] [--watchers N]
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ -z ${BINARIES:-} ]]; then
    scripts/tools.sh cargo build --release --locked -p market
    BINARIES=${CARGO_TARGET_DIR:-target}/release
fi
dir=$(mktemp -d)
trap '"$BINARIES/market" cluster down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT
read -ra flags <<<"${UP:-}"
scripts/tools.sh "$BINARIES/market" cluster up --dir "$dir" --nodes 3 "${flags[@]}" >/dev/null
"$BINARIES/market-load" --cluster "$dir" "$@"
