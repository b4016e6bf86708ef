name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 150
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - uses: actions/setup-node@v4
        with:
          node-version: 20
          cache: npm
          cache-dependency-path: web/package-lock.json
      - name: Install the toolchain of rust-toolchain.toml
        run: rustup toolchain install
      - name: Cache the built dependencies
        uses: Swatinem/rust-cache@v2
        with:
          cache-on-failure: true
      - name: Cache cargo-nextest, cargo-deny and Python's downloads
        uses: actions/cache@v4
        with:
          path: |
            target/tools
            ~/.cache/pip
          key: tools-${{ hashFiles('xtask/src/main.rs', 'xtask/src/pool.rs', 'lab/blackbox/requirements.txt') }}
      - name: Allow the user namespaces in which tests run
        run: sudo sysctl kernel.apparmor_restrict_unprivileged_userns=0
      - run: .ci/run
