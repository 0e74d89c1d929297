#!/usr/bin/env bash
# Usage: web.sh build | test
#
# Builds the TypeScript client and Tidefall's page, or tests both, the console and a new game's page, on real clusters and in a real browser.
# Run it through `tools.sh --node`.
set -euo pipefail
cd "$(dirname "$0")/.."

client=clients/typescript
page=games/tidefall/web
meadow=games/meadow/web
bench=bench/peers/typescript

have() { command -v "$1" >/dev/null; }

install() {
    if [[ ! $1/node_modules/.package-lock.json -nt $1/package-lock.json ]]; then
        (cd "$1" && npm ci --no-audit --no-fund --loglevel error)
    fi
}

for package in $client $page $meadow $bench; do
    install $package
    (cd $package && npm run --silent build)
done
[[ $1 == test ]] || exit 0

find_chromium() {
    command -v chromium-headless-shell chromium chromium-browser google-chrome | head -n 1 || true
}

CHROMIUM=${CHROMIUM:-$(find_chromium)}
if [[ -z $CHROMIUM ]] && ((EUID == 0)) && have apt-get; then
    apt-get update -qq || true
    apt-get install -y -qq --no-install-recommends chromium-headless-shell fonts-dejavu-core >/dev/null || true
    CHROMIUM=$(find_chromium)
fi
if [[ -z $CHROMIUM ]] && ! (cd $page && npx playwright-core install chromium-headless-shell); then
    echo "error: a browser is missing. Install Chromium or Chrome, or set CHROMIUM to its path." >&2
    exit 1
fi

# With the tests too, so that cargo picks the features that `cargo test` did, and builds nothing twice.
if [[ -z ${UNZONED_BINARIES:-} ]]; then
    cargo build --workspace --bins --tests --locked
    UNZONED_BINARIES=$(cd "${CARGO_TARGET_DIR:-target}/debug" && pwd)
fi
export CHROMIUM UNZONED_BINARIES

"$UNZONED_BINARIES/tidefall" types --out $page/src/game.ts --check
"$UNZONED_BINARIES/tidefall" types --out $client/test/tidefall.ts
(cd $client && npm test)
scripts/released-client.sh
(cd $page && npm test)
"$UNZONED_BINARIES/meadow" types --out $meadow/src/game.ts --check
(cd $meadow && npm test)
node --test crates/new/tests/page.test.mjs
(cd $bench && npm test)
install console
(cd console && npm test)
