#!/usr/bin/env bash
# Usage: recovery.sh INDEX START FAULT_AT [BACK_AT]
#
# After a run with a fault: adds the recovery to this machine's summary, from the history that it kept. The times
# are seconds since 1970, or from START.
. "$(dirname "$0")/common.sh"
take_index "${1:-}" "${LOADERS:?say how many machines the players are on}"
(($# >= 3)) || usage
tidefall-load summarize "$STATE/run-$2-$index.part" --summary "$RESULTS/run-$2-$index.summary" \
    --fault-at "$3" ${4:+--back-at "$4"}
