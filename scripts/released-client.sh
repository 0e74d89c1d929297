#!/usr/bin/env bash
# Runs the last release's TypeScript client, with its own tests of a real cluster, against today's Tidefall.
# `web.sh test` runs it, once it has installed the client's dependencies and set UNZONED_BINARIES.
set -euo pipefail
cd "$(dirname "$0")/.."

old=$(mktemp -d)
trap 'rm -rf "$old"' EXIT
# Made by `git archive ac1c0aa7:clients/typescript`, so that a checkout needs no history.
tar -xzf clients/typescript/test/fixtures/released.tar.gz -C "$old"
ln -s "$PWD/clients/typescript/node_modules" "$old/node_modules"
cd "$old"
npm run --silent build
# Tidefall's types are generated, and only today's could be had.
npx tsc -p test --noCheck
node --test build/cluster.test.js
