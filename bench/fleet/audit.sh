#!/usr/bin/env bash
# Usage: audit.sh INDEX NAME
#        audit.sh whole
#
# Reads this machine's share of the world, once all have finished playing. Give each audit a new NAME. With the same
# one again, only the machines that did not finish do anything. `whole` reads all of it here, and prints the verdict.
. "$(dirname "$0")/common.sh"
if [[ ${1:-} == whole ]]; then exec tidefall-load audit --cluster "$(addresses)"; fi
take_index "${1:-}" "${LOADERS:?say how many machines the players are on}"
[[ -n ${2:-} ]] || usage
if [[ -e $RESULTS/audit-$2-$index.summary ]]; then echo "done already"; else load "audit-$2-$index" audit; fi
