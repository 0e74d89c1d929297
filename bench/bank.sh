#!/usr/bin/env bash
# Usage: bench/bank.sh [--prepare] [FLAGS...]
#
# Runs the bank workloads on Unzoned, the floor, Aeron Cluster, Valkey and PostgreSQL in turn, and prints one table.
# It first installs what the chosen systems need, and builds. --prepare stops after that.
#
#     bench/bank.sh --systems unzoned,aeron --workloads hot
#
# See peers/README.md, or pass --help. With BIN set, it builds no Rust, and runs the programs in that folder.
set -euo pipefail
cd "$(dirname "$0")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
aeron=1.49.3 valkey=9.1.0

prepare_only=false
[[ ${1:-} != --prepare ]] || { prepare_only=true; shift; }
systems=aeron,valkey,postgres
[[ ! " $* " =~ \ --systems[=\ ]([a-z,]+) ]] || systems=${BASH_REMATCH[1]}
[[ ! " $* " =~ \ (-h|--help)\  ]] || systems=

fail() { echo "error: $*" >&2; exit 1; }

install() {
    { [[ $EUID == 0 ]] && command -v apt-get >/dev/null; } ||
        fail "something is missing. On Debian, install it with: sudo apt-get install $*"
    apt-get -qq update && DEBIAN_FRONTEND=noninteractive apt-get -qq install "$@" >&2
}

if [[ $systems == *postgres* && -z ${POSTGRES_BIN:-} ]]; then
    compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || install postgresql
    POSTGRES_BIN=$(dirname "$(printf '%s\n' /usr/lib/postgresql/*/bin/initdb | sort -V | tail -n 1)")
    export POSTGRES_BIN
fi

if [[ $systems == *aeron* ]]; then
    { command -v javac && command -v mvn; } >/dev/null || install default-jdk-headless maven
    built=$target/peers/aeron jar=$target/peers/aeron/aeron-all-$aeron.jar
    mkdir -p "$built"
    [[ -f $jar ]] || (cd "$built" &&
        mvn -q -B dependency:copy "-Dartifact=io.aeron:aeron-all:$aeron" "-DoutputDirectory=$built" >&2)
    javac -Xlint:all,-path,-classfile -Werror -cp "$jar" -d "$built" bench/peers/aeron/*.java
    export AERON_CLASSPATH=$built:$jar
fi

if [[ $systems == *valkey* ]]; then
    export VALKEY_HOME=$target/peers/valkey
    if [[ ! -x $VALKEY_HOME/bin/valkey-server ]]; then
        command -v micromamba >/dev/null ||
            fail "Valkey comes from conda-forge, by micromamba. Install that, or leave valkey out of --systems"
        micromamba create -q -y -r "$target/peers/mamba" -p "$VALKEY_HOME" --override-channels -c conda-forge \
            "valkey-server=$valkey" >&2
    fi
    cc -O2 -Wall -Werror -shared -fPIC -o "$VALKEY_HOME/bank.so" bench/peers/valkey/bank.c
fi

[[ -n ${BIN:-} ]] || scripts/tools.sh cargo build --release --locked -p peers
$prepare_only || exec scripts/tools.sh "${BIN:-$target/release}/peers" bank "$@"
