#!/usr/bin/env bash
# Usage: fuzz.sh [SECONDS] [JOBS] [TARGETS]
#
# Fuzzes each target for some seconds, so many at a time, and prints a line for each. See testing/fuzz/README.md.
set -euo pipefail
cd "$(dirname "$0")/.."

seconds=${1:-60} jobs=${2:-2} targets=${3:-$(ls testing/fuzz/corpus)}

fail() { echo "error: $*" >&2; exit 1; }

command -v c++ >/dev/null || fail "libFuzzer needs a C++ compiler: sudo apt-get install g++, or xcode-select --install"
rustup run nightly rustc --version >/dev/null 2>&1 || rustup toolchain install nightly --profile minimal ||
    fail "nightly Rust is missing. Install it: rustup toolchain install nightly"
export PATH="$PATH:$PWD/.tools/bin"
command -v cargo-fuzz >/dev/null || cargo install cargo-fuzz --locked --root .tools ||
    fail "cargo-fuzz is missing. Install it: cargo install cargo-fuzz --locked"

# The versions that are fuzzed are those that are shipped.
cp Cargo.lock testing/fuzz/libfuzzer/Cargo.lock
cargo +nightly fuzz build --fuzz-dir testing/fuzz/libfuzzer --sanitizer "${SANITIZER:-none}" --codegen-units 16 --target-dir testing/fuzz/libfuzzer/target
program=testing/fuzz/libfuzzer/target/$(rustc +nightly --print host-tuple)/release/decoders

run() {
    local program=$1 seconds=$2 target=$3 verdict=ok
    local log=testing/fuzz/libfuzzer/logs/$target.log
    mkdir -p testing/fuzz/libfuzzer/logs "testing/fuzz/libfuzzer/corpus/$target" "testing/fuzz/libfuzzer/artifacts/$target"
    # As much stack as a node's threads have, and not the main thread's 8 MiB.
    ulimit -s 2048
    RUST_BACKTRACE=0 FUZZ_TARGET=$target "$program" "testing/fuzz/libfuzzer/corpus/$target" "testing/fuzz/corpus/$target" \
        -max_total_time="$seconds" -dict=testing/fuzz/libfuzzer/extremes.dict -max_len=65536 -timeout=20 -print_final_stats=1 \
        -artifact_prefix="testing/fuzz/libfuzzer/artifacts/$target/" >"$log" 2>&1 || verdict="FAILED: see $log"
    printf '%-10s %10s runs %6s edges  %s\n' "$target" \
        "$(sed -n 's/^stat::number_of_executed_units: *//p' "$log")" \
        "$(sed -n 's/.* cov: \([0-9]*\) .*/\1/p' "$log" | tail -n 1)" "$verdict"
    [[ $verdict == ok ]]
}
export -f run
xargs -n 1 -P "$jobs" bash -c 'run "$@"' run "$program" "$seconds" <<<"$targets"
