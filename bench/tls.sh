#!/usr/bin/env bash
# Usage: bench/tls.sh NODES RUN_FLAGS...
#
# What TLS costs. Plays the same traffic on three new clusters in turn, ROUNDS times (3), and prints the medians:
#
#     plain      no TLS
#     players    TLS and signed tokens on the players' port only
#     all        `cluster up --secure`: also between nodes, to etcd and on the admin port
#
# Build first: cargo build --release. Choose a load that the machine can carry. The players pay for TLS too, so
# give them enough --threads that their lag stays low:
#
#     bench/tls.sh 3 --scenario peak --players 2000 --seconds 30 --threads 6
set -euo pipefail
cd "$(dirname "$0")/.."
target=${CARGO_TARGET_DIR:-target}
bin=${BIN:-$target/release}
work=$(realpath "$(mktemp -d "$target/tls.XXXXXX")")
trap 'rm -rf "$work"' EXIT

"$bin/tidefall" certs init --dir "$work" >/dev/null
"$bin/tidefall" certs node --dir "$work" players >/dev/null
login="--token-secret-file $work/login.secret"
# An insecure node does not limit a player's tasks, so the secured one must not either.
unlimited="--session-tasks-per-s 1000000"

play() {
    printf '%-8s' "$1"
    REPORT="$work/$1.$round.json" UP_FLAGS="$2 $unlimited" bench/play.sh "${@:3}" --seed "$round"
}
for round in $(seq "${ROUNDS:-3}"); do
    play plain "--" "$@"
    # shellcheck disable=SC2086
    play players "-- $login --tls-cert-file $work/players.pem --tls-key-file $work/players.key" \
        "$@" $login --ca-file "$work/ca.pem"
    play all "--secure --" "$@"
done

python3 - "$work" <<'PYTHON'
import glob, json, statistics, sys

print(f"\n{'':8}{'tasks/s':>10}{'us a task':>11}{'range':>14}{'p50 ms':>8}{'p99 ms':>8}")
for name in ("plain", "players", "all"):
    reports = [json.load(open(path)) for path in glob.glob(f"{sys.argv[1]}/{name}.*.json")]
    rate, cpu, p50, p99 = (
        [report[figure] for report in reports]
        for figure in ("committed_per_s", "server_cpu_us_per_task", "p50_ms", "p99_ms")
    )
    middle, spread = statistics.median, f"{min(cpu):.0f} to {max(cpu):.0f}"
    print(f"{name:8}{middle(rate):10.0f}{middle(cpu):11.1f}{spread:>14}{middle(p50):8.1f}{middle(p99):8.1f}")
PYTHON
