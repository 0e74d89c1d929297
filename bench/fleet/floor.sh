#!/usr/bin/env bash
# Usage: floor.sh INDEX serve PLAYERS
#        floor.sh INDEX play PLAYERS START WARM_UP SECONDS
#
# Starts this server's node of the floor in the background, or plays this loader's share of the players on it, and
# prints their waits: microseconds, each with its count. It needs `peers` in BIN.
. "$(dirname "$0")/common.sh"
program=$(command -v peers) || fail "peers is missing; build it with cargo build --release -p peers, or set BIN"
port=$(play_port 0) players=${3:-}

if [[ ${2:-} == serve ]] && (($# == 3)); then
    take_index "$1" ${#servers[@]}
    mkdir -p "$STATE/floor$index"
    # Its log goes in its working folder. run.py knows its own processes by the STATE in their command lines.
    ln -sf "$(realpath "$program")" "$STATE/floor$index/peers"
    # shellcheck disable=SC2046
    start "floor$index" env -C "$STATE/floor$index" "$(realpath "$STATE")/floor$index/peers" floor-node --index "$index" \
        --listen-at "$(listen_at "${servers[index]}")" --port "$port" --audit $((port + 1)) \
        --gateways $((players / ${#servers[@]} / 7000 + 1)) $(printf -- "--peers=%s:$((port + 2)) " "${servers[@]}")
    until is_listening "${servers[index]}" "$port"; do
        ((SECONDS < 60)) || fail "the floor is not ready: $(tail -n 3 "$RESULTS/floor$index.log")"
        sleep 0.1
    done
elif [[ ${2:-} == play ]] && (($# == 6)); then
    take_index "$1" "${LOADERS:?say how many machines the players are on}"
    # shellcheck disable=SC2046
    { while (($(date +%s) < $4)); do sleep 0.02; done; echo; } |
        peers floor-players --players $(((players + index) / LOADERS)) --warm-up "$5" --seconds "$6" \
            $(printf -- "--nodes=%s:$port " "${servers[@]}")
else
    usage
fi
