#!/usr/bin/env bash
# Usage: all.sh SEED [PATTERN]
#
# The whole check: each line of runs.txt, or those that fit PATTERN, with seeds from SEED + 1 on. JOBS of them
# run at a time, and each takes about three cores. The records of those that pass are removed unless KEEP is set.
set -euo pipefail
here="$(cd "$(dirname "$0")" && pwd)"
root="$here/../.."
seed=${1:?give a seed, such as 2000}
out=${OUT:-$root/target/independent}
binary=${BINARY:-${CARGO_TARGET_DIR:-$root/target}/release/independent}
command -v etcd >/dev/null || exec "$root/scripts/tools.sh" "$0" "$@"
[[ -n ${BINARY:-} ]] || cargo build --release --locked --manifest-path "$root/Cargo.toml" -p independent
mkdir -p "$out"

one() {
    local seed=$1 program=$2 status=0
    shift 2
    timeout 900 "$here/$program" --seed "$seed" --binary "$binary" --out "$out/$seed" "$@" >"$out/$seed.txt" 2>&1 || status=$?
    if grep -rqs --include='n*.log' 'panicked at' "$out/$seed"; then status="$status, and a node panicked"; fi
    echo "status $status: $program --seed $seed $* ($(grep -om1 "'committed': [0-9]*" "$out/$seed.txt"))"
    [[ $status == 0 ]] || return 1
    [[ -n ${KEEP:-} ]] || find "$out/$seed" -name record.jsonl -delete
}
export -f one
export here binary out

awk -v seed="$seed" '/^[a-z]/ { print ++seed, $0 }' "$here/runs.txt" | grep -E -- "${2:-.}" |
    xargs -L 1 -P "${JOBS:-3}" bash -c 'one "$@"' one || { echo "FAILED: see $out"; exit 1; }
echo "All passed."
