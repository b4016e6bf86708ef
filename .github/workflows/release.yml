name: Release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  build:
    strategy:
      matrix:
        # The oldest runners, since a program needs the C library that it was built with, or a later one.
        include:
          - { runner: ubuntu-22.04, architecture: amd64 }
          - { runner: ubuntu-22.04-arm, architecture: arm64 }
    runs-on: ${{ matrix.runner }}
    timeout-minutes: 120
    env:
      ARCHITECTURE: ${{ matrix.architecture }}
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - name: Install the toolchain of rust-toolchain.toml
        run: rustup toolchain install
      - name: Build the package and the archive, with no cache that another job could have written
        run: deploy/release
      - name: Check that the tag is the program's version
        run: test -f "target/release-files/harbormint_${GITHUB_REF_NAME#v}_$ARCHITECTURE.deb"
      - name: Build the image
        run: |
          image=harbormint:${GITHUB_REF_NAME#v}
          docker build --file deploy/Containerfile --tag "$image" .
          docker run --rm "$image" --version
          docker save "$image" | gzip >"target/release-files/harbormint_${GITHUB_REF_NAME#v}_$ARCHITECTURE.image.tar.gz"
        shell: bash
      - uses: actions/upload-artifact@v4
        with:
          name: ${{ matrix.architecture }}
          path: target/release-files

  draft:
    needs: build
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/download-artifact@v4
        with:
          merge-multiple: true
      - name: Draft the release, for a maintainer to publish
        env:
          GH_TOKEN: ${{ github.token }}
        run: |
          sha256sum harbormint_* >SHA256SUMS
          gh release create "$GITHUB_REF_NAME" --repo "$GITHUB_REPOSITORY" --draft --verify-tag \
              --notes "See CHANGELOG.md, and docs/installing.md." harbormint_* SHA256SUMS
