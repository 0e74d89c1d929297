#!/usr/bin/env bash
# Usage: together.sh [FLAG of apart.py]...
#
# Runs apart.py on one machine, with a network namespace for each of three hosts, and so with an etcd of three members.
# For 45 s, one, all and two hosts are killed and lose their notes, and then one keeps it. No unsynced write is lost.
set -euo pipefail
[[ -n ${ISOLATED:-} ]] || ISOLATED=1 exec unshare -nmpf --mount-proc --kill-child "$0" "$@"
here=$(dirname "$0")
hosts=192.0.2.1,192.0.2.2,192.0.2.3
mount -t tmpfs none /dev/shm
mount -t tmpfs none /run
[[ " $* " != *" --features "* ]] || export INDEPENDENT_GRACE=3600
ip link set lo up && ip link add hub up type bridge && ip addr add 192.0.2.254/24 dev hub

start() { ip netns exec "host$1" "$here/machine.sh" $hosts "$1" "/dev/shm/host$1" ${2:-} >/dev/null; }
crash() {
    local reboot=$1 host
    shift
    for host; do ip netns pids "host$host"; done | xargs kill -9 2>/dev/null || true
    sleep 1
    for host; do start "$host" "$reboot"; done
}

for host in 0 1 2; do
    ip netns add host$host
    ip link add host$host up master hub type veth peer name wire netns host$host
    ip netns exec host$host sh -c "ip link set lo up; ip link set wire up; ip addr add 192.0.2.$((host + 1))/24 dev wire"
    start $host
done
(sleep 12 && crash --rebooted 0 && sleep 10 && crash --rebooted 0 1 2 && sleep 10 && crash --rebooted 1 2 && sleep 10 && crash "" 2) &
status=0
"$here/apart.py" $hosts --seconds 60 "$@" || status=$?
! grep -E 'panicked|ended with status' /dev/shm/host*/n?.log || status=$((status ? status : 2))
exit $status
