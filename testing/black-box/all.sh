#!/usr/bin/env bash
# Usage: all.sh SEED [PATTERN]
#
# The whole check: each line of stages.txt and runs.txt, or those that fit PATTERN, with seeds from SEED + 101 and SEED + 1 on.
# JOBS of them run at a time, and each takes two or three cores. The records of those that pass are removed unless KEEP is set.
# A line that ends in `# open NAME, status N: WORDS` shows a bug that is still open. It must end with that status, and print those words.
set -euo pipefail
here="$(cd "$(dirname "$0")" && pwd)"
root="$here/../.."
seed=${1:?give a seed, such as 2000}
out=${OUT:-$root/target/independent}
binary=${BINARY:-${CARGO_TARGET_DIR:-$root/target}/release/independent}
command -v etcd >/dev/null || exec "$root/scripts/tools.sh" "$0" "$@"
[[ -n ${BINARY:-} ]] || cargo build --release --locked --manifest-path "$root/Cargo.toml" -p independent
mkdir -p "$out"

# The game's own panics say so, on the line after their place.
has_panicked() {
    find "$1" -name 'n*.log' -exec cat {} + |
        awk '/panicked at/ { line = $0; getline; if (line $0 !~ /the game panics on purpose/) found = 1 } END { exit !found }'
}

one() {
    local seed program words status=0 verdict=passed mark='# open ([a-z0-9-]+), status ([12]): (.+)'
    read -r seed program words <<<"${1%% #*}"
    rm -rf "${out:?}/$seed"
    timeout 900 "$here/$program" $words --seed "$seed" --binary "$binary" --out "$out/$seed" >"$out/$seed.txt" 2>&1 || status=$?
    grep -qE '^(OK|WRONG|NO WRONG ANSWER)' "$out/$seed.txt" || status="$status, and no verdict"
    if [[ $1 =~ $mark ]]; then
        verdict="FAILED in another way than ${BASH_REMATCH[1]}, with status $status"
        if [[ $status == 0 ]]; then
            verdict="FAILED to show ${BASH_REMATCH[1]}, which is marked as open"
        elif [[ $status == "${BASH_REMATCH[2]}" ]] && grep -qF -- "${BASH_REMATCH[3]}" "$out/$seed.txt" &&
            ! grep -q '^BROKEN by the open bug' "$out/$seed.txt"; then
            verdict="showed the open bug ${BASH_REMATCH[1]}"
        fi
    else
        if has_panicked "$out/$seed"; then status="$status, and a node panicked"; fi
        [[ $status == 0 ]] || verdict="FAILED with status $status$(sed -nE 's/^BROKEN by (the open bug [a-z0-9-]+):.*/, and met \1/p' "$out/$seed.txt" | sort -u)"
    fi
    echo "$verdict: $program $words --seed $seed ($(grep -m1 '^answers' "$out/$seed.txt" | grep -o "'committed': [0-9]*"), $SECONDS s)"
    [[ $verdict != FAILED* ]] || return 1
    [[ -n ${KEEP:-} ]] || find "$out/$seed" -name record.jsonl -delete
}
export -f one has_panicked
export here binary out

numbered() { awk -v seed="$1" '/^[a-z]/ { printf "%.0f %s\n", ++seed, $0 }' "$here/$2"; }
lines=$({ numbered $((seed + 100)) stages.txt && numbered "$seed" runs.txt; } | grep -E -- "${2:-.}") ||
    { echo "error: no line of stages.txt or runs.txt fits ${2:-}" >&2; exit 1; }
xargs -d '\n' -n 1 -P "${JOBS:-3}" bash -c 'one "$1"' one <<<"$lines" || { echo "FAILED: see $out"; exit 1; }
echo "All went as expected."
