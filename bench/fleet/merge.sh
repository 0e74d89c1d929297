#!/usr/bin/env bash
# Usage: [START=TIME] merge.sh REPORT FOLDER...
#
# Makes the report of the last run, or of the one from START, of the summaries anywhere under these folders. They must
# be of one world. Where two have the same name, the later folder's counts. Needs no cluster, and no settings but BIN.
set -euo pipefail
(($# >= 2)) || { sed -n '2,/^[^#]/s/^# \?//p' "$0" >&2; exit 2; }
PATH="${BIN:-$(dirname "$0")/../../target/release}:$PATH"
declare -A summaries
while IFS= read -r file; do summaries[${file##*/}]=$file; done < <(find "${@:2}" -name '*.summary')
exec tidefall-load combine --report "$1" ${START:+--start-at "$START"} "${summaries[@]}"
