#!/usr/bin/env bash
# Usage: bench/beside.sh on|off NODES RUN_FLAGS...
#
# One run with or without players moving to their cell's node, with a network's delay between the nodes and one cell
# on each. With TLS=1, players use TLS and signed tokens. Build first: cargo build --release.
#
#     for moves in off on off on; do bench/beside.sh $moves 6 --scenario peak --players 12000; done
set -euo pipefail
cd "$(dirname "$0")/.."
target=${CARGO_TARGET_DIR:-target}
work=$(realpath "$(mktemp -d "$target/beside.XXXXXX")")
trap 'rm -rf "$work"' EXIT

node_flags="" run_flags=()
[[ $1 == on ]] || node_flags=--no-player-moves
if [[ -n ${TLS:-} ]]; then
    "${BIN:-$target/release}/tidefall" certs init --dir "$work" >/dev/null
    "${BIN:-$target/release}/tidefall" certs node --dir "$work" players >/dev/null
    node_flags+=" --token-secret-file $work/login.secret --tls-cert-file $work/players.pem --tls-key-file $work/players.key"
    run_flags=(--token-secret-file "$work/login.secret" --ca-file "$work/ca.pem")
fi
export REPORT=${REPORT:-$work/report.json}
UP_FLAGS="--round-trip-ms 2 --sync-ms 1 --cells-per-node 1 -- $node_flags" bench/play.sh "${@:2}" "${run_flags[@]}"

python3 - "$REPORT" <<'PYTHON'
import json, sys

report = json.load(open(sys.argv[1]))
waits = lambda name, it: f"{name} {it['p50_ms']:.1f}/{it['p99_ms']:.1f}"
parts = [waits(name, report["kinds"][name]) for name in ("craft", "bid")]
parts += [waits(name, report["to_watchers"][name]) for name in ("ships", "boss", "messages") if report["to_watchers"]]
parts.append(f"packets {report['peer_packets_per_task']:.2f} writes {report['peer_writes_per_task']:.2f}")
parts.append(f"bytes {report['peer_bytes_per_task']:.0f}; reconnections {report['resumes']}")
parts.append(f"most sessions at a node {max(node['max_sessions'] for node in report['nodes'])}")
print("    p50/99: " + "; ".join(parts))
PYTHON
