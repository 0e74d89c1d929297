#!/usr/bin/env bash
# Runs the last release's TypeScript client, with its own tests of a real cluster, against today's Tidefall.
# `web.sh test` runs it, once it has installed the client's dependencies and set UNZONED_BINARIES.
set -euo pipefail
cd "$(dirname "$0")/.."

release=92b0118b
git cat-file -e "$release^{commit}" 2>/dev/null ||
    { echo "error: this needs commit $release. In a shallow clone, run: git fetch --unshallow" >&2; exit 1; }

old=$(mktemp -d)
trap 'rm -rf "$old"' EXIT
git archive "$release:clients/typescript" | tar -x -C "$old"
ln -s "$PWD/clients/typescript/node_modules" "$old/node_modules"
cd "$old"
npm run --silent build
# Tidefall's types are generated, and only today's could be had.
npx tsc -p test --noCheck
node --test build/cluster.test.js
