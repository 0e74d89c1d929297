#!/usr/bin/env bash
# Times the mix of market.sh on PostgreSQL, with two standbys of which one must have synced each commit. It checks no answer.
# Usage: [PG_BIN=/usr/lib/postgresql/15/bin] [CLIENTS=256] [PORT=25431] market-postgres.sh LISTINGS SECONDS ACTIONS_PER_S...
set -euo pipefail
peer=$(cd "$(dirname "$0")/peers/postgres" && pwd)
bin=${PG_BIN:-$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)}
listings=$1 seconds=$2 port=${PORT:-25431}
shift 2
export PGHOST=127.0.0.1 PGPORT=$port PGUSER=postgres

dir=$(mktemp -d)
cd "$dir"
as=()
if ((EUID == 0)); then
    chown nobody "$dir"
    as=(runuser -u nobody --)
fi
stop() {
    for name in standby2 standby1 primary; do
        "${as[@]}" "$bin/pg_ctl" -D $name -m immediate stop >/dev/null 2>&1 || true
    done
    rm -rf "$dir"
}
trap stop EXIT
start() { "${as[@]}" "$bin/pg_ctl" -D "$1" -l "$1.log" -o "-p $2 -c cluster_name=$1" start >/dev/null; }

"${as[@]}" "$bin/initdb" -D primary -U postgres -A trust --no-sync >/dev/null
cat "$peer/postgresql.conf" >>primary/postgresql.conf
start primary "$port"
for number in 1 2; do
    "${as[@]}" "$bin/pg_basebackup" -D standby$number -R -c fast
    start standby$number $((port + number))
done
"$bin/psql" -q -v ON_ERROR_STOP=1 -v listings="$listings" -f "$peer/market/schema.sql"

mix=()
for part in search.sql@40 sell.sql@25 buy.sql@20 reprice.sql@10 withdraw.sql@5; do mix+=(-f "$peer/market/$part"); done
for rate; do
    "$bin/pgbench" -n -M prepared -c "${CLIENTS:-256}" -j 8 -T $((seconds + 3)) -R "$rate" -D listings="$listings" -l "${mix[@]}" >/dev/null
    # A line has an action's time since it was due, its script, and the second of its answer. A purchase is two tasks.
    # Only the last whole seconds count, since the first go to connecting.
    last=$(tail -q -n 1 pgbench_log.* | cut -d ' ' -f 5 | sort -n | sed -n 1p)
    sort -n -k 3 pgbench_log.* | awk -v rate="$rate" -v seconds="$seconds" -v last="$last" '
        $5 >= last - seconds && $5 < last { us[++n] = $3; tasks += 1 + ($4 == 2) } END {
        printf "%d actions/s: %d tasks/s, p50 %.1f ms, p99 %.1f ms, max %.1f ms\n", rate, tasks / seconds,
            us[int(n / 2)] / 1000, us[int(n * 0.99)] / 1000, us[n] / 1000 }'
    rm pgbench_log.*
done
