#!/usr/bin/env bash
# Usage: ready.sh INDEX [SECONDS]
#
# Waits until this server's nodes serve and have caught up, for 300 s unless told otherwise.
. "$(dirname "$0")/common.sh"
take_index "${1:-}" ${#servers[@]}

# A bare machine may have no curl.
ask() (
    exec 3<>"/dev/tcp/${servers[index]}/$1" || exit
    printf 'GET /readyz HTTP/1.0\r\n\r\n' >&3
    timeout 5 cat <&3
) 2>/dev/null

for ((nth = 0; nth < NODES_PER_SERVER; nth++)); do
    name=s$index-$nth
    until answer=$(ask $(($(play_port $nth) + 1))) && [[ ${answer:9:3} == 200 ]]; do
        kill -0 "$(<"$STATE/$name.pid")" 2>/dev/null || fail "$name has stopped: $(tail -n 3 "$RESULTS/$name.log")"
        ((SECONDS < ${2:-300})) || fail "$name is not ready: ${answer##*$'\r\n'}"
        sleep 0.5
    done
done
echo "ready after $SECONDS s"
