#!/usr/bin/env bash
# Usage: etcd.sh INDEX
#
# Starts this machine's member of etcd in the background, unless it runs.
. "$(dirname "$0")/common.sh"
take_index "${1:-}" ${#etcds[@]}
me=${etcds[index]} members=""
is_listening "$me" "$PORT" && exit
command -v etcd >/dev/null || fail "etcd is missing; install it, or put it in BIN"
for nth in "${!etcds[@]}"; do members+=",etcd$nth=http://${etcds[nth]}:$((PORT + 1))"; done

start "etcd$index" etcd --name "etcd$index" --data-dir "$STATE/etcd$index" --initial-cluster "${members#,}" \
    --listen-client-urls "http://$(listen_at "$me"):$PORT" --advertise-client-urls "http://$me:$PORT" \
    --listen-peer-urls "http://$(listen_at "$me"):$((PORT + 1))" --initial-advertise-peer-urls "http://$me:$((PORT + 1))" \
    --logger zap --log-level warn --auto-compaction-retention 5m
