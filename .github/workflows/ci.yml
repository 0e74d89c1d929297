name: CI

on:
  push:
    branches: [main]
  pull_request:
  # Advisories appear, and other people's crates change, without any commit of ours.
  schedule:
    - cron: "17 4 * * 1"

permissions:
  contents: read

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 180
    env:
      # A runner's disk is small.
      CARGO_INCREMENTAL: "0"
      CARGO_PROFILE_DEV_DEBUG: "false"
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install 1.95 --profile minimal --component rustfmt,clippy && rustup default 1.95
      - run: sudo apt-get update && sudo apt-get install --yes mono-devel
      - uses: mamba-org/setup-micromamba@v2
      - run: make test
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: test-logs
          path: target/test-logs

  advisories:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - run: cargo install cargo-audit --locked
      - run: make audit
