#!/usr/bin/env bash
# Usage: bench/failover.sh kill|pause|cut|stutter|slow|sync [--boss] [NODES [RUN_FLAGS...]]
#
# Hits the busiest node in the middle of a run, brings it back, and prints how the players came through.
# With --boss the run is the boss storm, and the node is the one that has the boss.
#
#     bench/failover.sh pause 3 --players 30000
#
# The fault comes FAULT_AT (20) seconds after the start of the warm-up, and lasts DOWN_FOR (10). `cut` parts the
# node from the others and from etcd, but not from its players. It needs nft and ss, and makes a network
# namespace for itself. `slow` lets it run for only SHARE (0.5) of the time. See also play.sh.
set -euo pipefail
cd "$(dirname "$0")/.."
[[ ${1:-} =~ ^(kill|pause|cut|stutter|slow|sync)$ ]] || { sed -n '2s/# //p' "$0" >&2; exit 2; }

if [[ $1 == cut && -z ${OWN_NETWORK:-} ]]; then
    # Tools are fetched first, since the namespace reaches nothing.
    OWN_NETWORK=1 exec scripts/tools.sh unshare --map-root-user --net \
        sh -c 'ip link set lo up && exec bench/failover.sh "$@"' - "$@"
fi

kind=$1 scenario=peak aim=""
shift
if [[ ${1:-} == --boss ]]; then
    scenario=boss aim=boss/0
    shift
fi
nodes=${1:-3}
shift || true
[[ $* =~ --(players|trace) ]] || set -- "$@" --players 20000
[[ $* =~ --(scenario|trace) ]] || set -- "$@" --scenario "$scenario"
[[ $* == *--seconds* ]] || set -- "$@" --seconds 35

FAULT=$(mktemp)
trap 'rm -f "$FAULT"' EXIT
export FAULT DURING="bench/fault.py $kind ${FAULT_AT:-20} ${DOWN_FOR:-10} $aim"
bench/play.sh "$nodes" --fault "$FAULT" "$@"
