#!/usr/bin/env bash
# Usage: nodes.sh INDEX [NODE_FLAGS...]
#
# Starts those of this server's nodes that do not run, in the background. They are --insecure, so the network must
# be yours alone. A server is in one zone, so that a cell's replicas are on different machines.
. "$(dirname "$0")/common.sh"
take_index "${1:-}" ${#servers[@]}
me=${servers[index]}
at=$(listen_at "$me")
etcd=$(printf ",http://%s:$PORT" "${etcds[@]}")
command -v tidefall >/dev/null || fail "tidefall is missing; build it, or set BIN"
[[ -d $STATE/s0-0 ]] && is_new=0 || is_new=1

for ((nth = 0; nth < NODES_PER_SERVER; nth++)); do
    name=s$index-$nth port=$(play_port $nth)
    is_listening "$me" $((port + 1)) && continue
    start "$name" tidefall node --name "$name" --zone "s$((index % ${ZONES:-${#servers[@]}}))" --data "$STATE/$name" --etcd "${etcd#,}" \
        --insecure --unlimited-from 0.0.0.0/0,::/0 \
        --nodes-per-machine "$NODES_PER_SERVER" \
        --listen "$at:$port" --advertise "$me:$port" \
        --admin-listen "$at:$((port + 1))" --admin-advertise "$me:$((port + 1))" \
        --peer-listen "$at:$((port + 2))" --peer-advertise "$me:$((port + 2))" "${@:2}"
done
if ((index == 0 && is_new)); then
    # The `found` of a release that is measured for comparison may not wait for its node.
    for _ in {1..50}; do [[ -e $STATE/s0-0/node.lock ]] || sleep 0.1; done
    # It fails if the node has already joined a world that the others have.
    tidefall found --nodes $((${FOUNDERS:-${#servers[@]}} * NODES_PER_SERVER)) --data "$STATE/s0-0" || true
fi
