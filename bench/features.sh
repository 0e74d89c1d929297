#!/usr/bin/env bash
# Usage: bench/features.sh [FLAGS...]
#
# Times what `peak` leaves out, small and large, through the Rust and the TypeScript client. It takes about seven minutes.
#
#     bench/features.sh --cases timer,watch --clients rust --players 1000
#
# See peers/README.md, or pass --help. With BIN set, it builds no Rust, and runs the programs in that folder.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/tools.sh --node scripts/web.sh build >&2
export PLAYERS_JS=$PWD/bench/peers/typescript/dist/players.js

[[ -n ${BIN:-} ]] || scripts/tools.sh cargo build --release --locked -p peers
exec scripts/tools.sh --node "${BIN:-${CARGO_TARGET_DIR:-target}/release}/peers" features "$@"
