#!/usr/bin/env bash
# Usage: bench/surge.sh NODES PLAYERS MORE_PER_S [RUN_FLAGS...]
#
# Plays `peak` with so many more tasks a second for 20 s, and prints how soon after that it is within the tick again.
# Players give up tasks that have waited a second, as a game would. See play.sh for more settings.
set -euo pipefail
(($# >= 3)) || { sed -n '2s/# //p' "$0" >&2; exit 2; }
exec "$(dirname "$0")/play.sh" "$1" --scenario surge --players "$2" --storm-rate "$3" --seconds 30 --give-up-after 1 "${@:4}"
