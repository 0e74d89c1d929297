#!/usr/bin/env bash
# Usage: seed.sh INDEX --players P [--accounts A]
#
# Seeds this machine's share of the world. If it is cut short, run it again, and it goes on from there.
. "$(dirname "$0")/common.sh"
take_index "${1:-}" "${LOADERS:?say how many machines the players are on}"
load "seed-$(date +%s)-$index" seed "${@:2}"
