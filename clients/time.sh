#!/usr/bin/env bash
# Times the three clients in turn, three times, against one node of the sampler game. Run `scripts/tools.sh --node scripts/csharp.sh time`.
#
# Each row has the microseconds for one call: 2,000 small ones in turn, 50,000 small ones at once, and 200 in turn that
# carry 20,000 numbers each way. Last comes the client's processor time for all of that, done twice, in seconds.
set -euo pipefail
cd "$(dirname "$0")/typescript"
csharp_tests=$1

../../scripts/web.sh build
"$UNZONED_BINARIES/tidefall" types --out test/tidefall.ts
npx tsc -p test

world=$(mktemp -d)
trap '"$UNZONED_BINARIES/sampler" cluster down --dir "$world" >/dev/null; rm -rf "$world"' EXIT
"$UNZONED_BINARIES/sampler" cluster up --nodes 1 --dir "$world" >/dev/null
url=$(grep -o 'ws://[^"]*' "$world/cluster.json" | head -n 1)

TIMEFORMAT='user %U system %S'
row() { echo "$1: $({ time "${@:2}" "$url"; } 2>&1 | xargs)"; }
for _ in 1 2 3; do
    row Rust "$UNZONED_BINARIES/time-client"
    row TypeScript node build/timings.js
    row .NET dotnet "$csharp_tests" --time
    row Mono mono "$csharp_tests" --time
done
