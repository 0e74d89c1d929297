# What the scripts here share. bench/fleet/README.md explains them. They take their settings from the environment:
#
#   SERVERS            the servers' names or addresses, with spaces or commas between
#   ETCD               the same, for etcd's machines [the first server]
#   NODES_PER_SERVER   [1]
#   ZONES              how many zones the servers are dealt into, in turn [one for each]
#   FOUNDERS           how many of the servers a new world waits for [all]
#   LOADERS            how many machines the players are on
#   STATE              a folder on this machine for what is large: the nodes' data, and the players' histories
#   RESULTS            a folder on this machine for what is small and worth bringing home: summaries and logs
#   BIN                where tidefall and tidefall-load are, and etcd if it is not installed [target/release]
#   PORT               the first port to use. etcd takes two, run.py the third, and from the tenth on each node takes three [7000]
#
# The first argument of each is the machine's place among those of its kind, from 0.
# shellcheck shell=bash
set -euo pipefail

fail() { echo "error: $*" >&2; exit 2; }
usage() { sed -n '2,/^[^#]/s/^# \?//p' "$0" >&2; exit 2; }

PATH="${BIN:-$(dirname "${BASH_SOURCE[0]}")/../../target/release}:$PATH"
: "${SERVERS:?list the servers}" "${STATE:?name a folder for data}" "${RESULTS:?name a folder for results}"
: "${NODES_PER_SERVER:=1}" "${PORT:=7000}"
read -ra servers <<<"${SERVERS//[,$'\n']/ }"
ETCD=${ETCD:-${servers[0]}}
read -ra etcds <<<"${ETCD//[,$'\n']/ }"
mkdir -p "$STATE" "$RESULTS"

# Usage: take_index INDEX COUNT
take_index() {
    [[ $1 =~ ^(0|[1-9][0-9]*)$ ]] || usage
    (($1 < $2)) || fail "there are $2 such machines, so the index must be from 0 to $(($2 - 1)), not $1"
    index=$1
}

# Usage: play_port NTH_NODE. Its admin and peer ports follow.
play_port() { echo $((PORT + 10 + 3 * $1)); }

# In a rehearsal the machines are loopback addresses, and each must keep to its own.
listen_at() { if [[ $1 == 127.* ]]; then echo "$1"; else echo 0.0.0.0; fi; }

is_listening() { (: <>"/dev/tcp/$1/$2") 2>/dev/null; }

# Usage: start NAME COMMAND...
start() {
    nohup "${@:2}" </dev/null >>"$RESULTS/$1.log" 2>&1 &
    echo $! >"$STATE/$1.pid"
}

# Of all nodes, for tidefall-load. Neighbours in the list are on different servers.
addresses() {
    local cluster="" nth port server
    for ((nth = 0; nth < NODES_PER_SERVER; nth++)); do
        port=$(play_port $nth)
        for server in "${servers[@]}"; do cluster+=",ws://$server:$port,http://$server:$((port + 1))"; done
    done
    echo "${cluster#,}"
}

# Usage: load NAME COMMAND FLAGS... Does this machine's part, keeps a log, and prints only the end of it.
load() {
    local status=0
    tidefall-load "${@:2}" --cluster "$(addresses)" --part "$((index + 1))/$LOADERS" \
        --summary "$RESULTS/$1.summary" >>"$RESULTS/$1.log" 2>&1 || status=$?
    tail -n 3 "$RESULTS/$1.log"
    return $status
}
