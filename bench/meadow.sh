#!/usr/bin/env bash
# Times seeing what is near, and creatures that tick, on three nodes with a data centre's delays.
# Usage: meadow.sh [--sheep N] [--density N] [--shepherds N] [--group N] [--warm-up S] [--seconds S]
set -euo pipefail
cd "$(dirname "$0")/.."

if [[ -z ${BINARIES:-} ]]; then
    scripts/tools.sh cargo build --release --locked -p meadow --bins --examples
    BINARIES=${CARGO_TARGET_DIR:-target}/release
fi
exec scripts/tools.sh "$BINARIES/examples/crowd" "$BINARIES/meadow" "$@" -- --nodes 3 --round-trip-ms 4 --sync-ms 2
