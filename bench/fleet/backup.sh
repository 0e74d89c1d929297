#!/usr/bin/env bash
# Usage: backup.sh take [BACKUP_FLAGS...]
#        backup.sh restore
#
# Copies the world to this machine's STATE, or loads that copy into new nodes that were started with --await-restore.
. "$(dirname "$0")/common.sh"
cluster=http://${servers[0]}:$(($(play_port 0) + 1))
case ${1:-} in
take) tidefall backup --cluster "$cluster" --to "$STATE/backup" "${@:2}" ;;
restore) tidefall restore --cluster "$cluster" --from "$STATE/backup" ;;
*) usage ;;
esac
