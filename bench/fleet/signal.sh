#!/usr/bin/env bash
# Usage: signal.sh INDEX KILL|STOP|CONT|TERM [NTH_NODE]
#
# Signals all of this server's nodes, or one, and prints when, as recovery.sh takes it.
. "$(dirname "$0")/common.sh"
take_index "${1:-}" ${#servers[@]}
[[ -n ${2:-} ]] || usage
pids=()
for nth in ${3:-$(seq 0 $((NODES_PER_SERVER - 1)))}; do
    pid=$(<"$STATE/s$index-$nth.pid")
    # The number may have gone to another process since.
    if grep -qsF "$STATE/s$index-$nth" "/proc/$pid/cmdline"; then pids+=("$pid"); fi
done
((${#pids[@]})) || fail "no such node runs here"
date +%s.%3N
kill -s "$2" "${pids[@]}"
