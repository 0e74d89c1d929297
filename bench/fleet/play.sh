#!/usr/bin/env bash
# Usage: play.sh INDEX START RUN_FLAGS...
#
# Logs this machine's players in, and plays from START, in seconds since 1970. Give all machines the same, and leave
# time to log in. It names the run, and is its seed unless SEED is set.
. "$(dirname "$0")/common.sh"
take_index "${1:-}" "${LOADERS:?say how many machines the players are on}"
[[ ${2:-} =~ ^[0-9]+$ ]] || usage
load "run-$2-$index" run --start-at "$2" --seed "${SEED:-$2}" --out "$STATE/run-$2-$index.part" "${@:3}"
