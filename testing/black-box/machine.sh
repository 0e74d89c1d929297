#!/usr/bin/env bash
# Usage: machine.sh HOSTS INDEX FOLDER [--rebooted]
#
# Starts what is not running of this machine's part of a cluster for apart.py: a node, and on the first three machines
# an etcd. HOSTS names all the machines, with commas, and INDEX is this one's place among them, from 0. Both programs
# keep their data in FOLDER. With --rebooted, a node that is not running first loses its note, as in a real loss of power.
#
# BINARY and ETCD are the programs, and LOGS is a folder for their logs, best on a disk that is not harmed.
# INDEPENDENT_GRACE=3600 gives the game its features, and UNZONED_DRIFT_AFTER_MS=300 and the like reach the node.
# No port has a lock, so use a closed network.
set -euo pipefail
IFS=, read -ra hosts <<<"${1:?give the hosts, such as a,b,c}"
index=${2:?give the place of this machine among the hosts, from 0}
folder=${3:?give a folder for the data}
[[ ${4:---rebooted} == --rebooted ]] || { echo "unknown: $4" >&2; exit 1; }
host=${hosts[index]}
binary=${BINARY:-$(dirname "$0")/../../target/release/independent}
etcd=${ETCD:-etcd}
logs=${LOGS:-$folder}
memory=/dev/shm/independent-$index
for program in "$binary" "$etcd"; do
    command -v "$program" >/dev/null || { echo "not found: $program" >&2; exit 1; }
done
mkdir -p "$folder" "$logs" "$memory"

# Usage: claim NAME. Fails if that program is running, since it holds this lock for as long as it does.
claim() {
    exec 9>"$memory/$1.lock"
    flock -w 1 9
}

# Usage: launch NAME COMMAND... Nothing starts it again if it ends, but its log says so.
launch() {
    local name=$1
    shift
    setsid -f bash -c '"$@"; echo "ended with status $?"' "$name" "$@" </dev/null >>"$logs/$name.log" 2>&1
    echo "started $name"
}

members= urls=
for member in "${hosts[@]:0:3}"; do
    members+=,$member=http://$member:2380
    urls+=,http://$member:2379
done

if ((index < 3)) && claim etcd; then
    launch "etcd$index" "$etcd" --name "$host" --data-dir "$folder/etcd" --initial-cluster "${members#,}" \
        --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls "http://$host:2379" \
        --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls "http://$host:2380"
fi

if claim node; then
    [[ -d $folder/node ]] && is_new=0 || is_new=1
    [[ -z ${4:-} ]] || rm -rf "$memory/note"
    [[ -d $memory/note ]] || mkdir -m 700 "$memory/note"
    echo 3b9f6e0d41c7a2585d1e9c04f7a36b28 >"$memory/secret"
    launch "n$index" "$binary" node --name "n$index" --data "$folder/node" --proof-dir "$memory/note" --etcd "${urls#,}" \
        --listen 0.0.0.0:7001 --advertise "$host:7001" --admin-listen 0.0.0.0:7002 --admin-advertise "$host:7002" \
        --peer-listen 0.0.0.0:7003 --peer-advertise "$host:7003" --insecure --token-secret-file "$memory/secret" \
        --cells-per-node 2 --memory 256MiB \
        --checkpoint-after 256KiB --retained-log 512KiB --drift-after-ms 4000
    ((index > 0 || !is_new)) || "$binary" found --nodes "${#hosts[@]}" --data "$folder/node" || true
fi
