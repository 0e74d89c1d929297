#!/usr/bin/env bash
# Usage: bench/reshape.sh "STEPS" RUN_FLAGS...
#
# Changes a cluster of three nodes while Tidefall is played on it. The steps begin when the warm-up ends, and each
# waits for the last:
#
#     add:N    adds N nodes, and waits until their cells are open     wait:S    waits S seconds
#     drain    drains all that were added                             restart   restarts every node in turn
#
#     bench/reshape.sh "add:6 wait:60 drain restart" --scenario peak --players 10000 --warm-up 20 --seconds 180
set -euo pipefail
cd "$(dirname "$0")/.."
steps=$1
shift
DURING="bench/reshape.py '$steps' $*" bench/play.sh 3 "$@"
python3 - "${REPORT:-${CARGO_TARGET_DIR:-target}/report.json}" <<'END'
import json, sys
windows = json.load(open(sys.argv[1]))["windows"]
print("  p99 of each 10 s:", *(f"{it['p99_ms']:.0f}" if it["p99_ms"] < 1e6 else "X" for it in windows))
END
