#!/bin/bash
# Measures a long ledger. Run it from the root of the repository, after
# `cargo build --release --workspace --bins --example scale`. FOLDER needs 50 MB for each million notes.
#
#   measure.sh mint FOLDER MILLION_NOTES [OPTION...]   long_history.toml at this size: a row of figures.csv
#   measure.sh store FOLDER MILLION_NOTES INDEX_MB     the store alone, for two minutes
#
# With COLD=1, the ledger's files are dropped from the page cache over and over. So a start finds
# nothing there, and the cache never holds more of them than was read in about a second.
set -euo pipefail
what=$1 folder=$2/harbormint-memory notes=$3
shift 3
mkdir "$folder"
trap 'jobs -p | xargs -r kill; rm -rf "$folder"' EXIT

keep_cold() {
    if [ -n "${COLD:-}" ]; then
        python3 "$(dirname "$0")/evict.py" "$folder" &
    fi
}

if [ "$what" = store ]; then
    target/release/examples/scale "$folder" build "$notes" "$1"
    keep_cold
    sleep 10
    target/release/examples/scale "$folder" run 120 "$1"
    exit
fi

sed "s/^preloaded_spent = .*/preloaded_spent = ${notes}000000/" workloads/long_history.toml >"$folder/workload.toml"
keep_cold
target/release/harbormint-lab bench "$folder/workload.toml" --work-dir "$folder" \
    --report "$folder/report.json" "$@" >&2 || true
python3 -c '
import json, sys
report = json.load(open(sys.argv[2]))
keys = "guardian_rss_mb rejoin_s p99_ms guardian_page_reads_per_request guardian_disk_read_bytes_per_request"
print(sys.argv[1], *(round(report[key], 3) for key in keys.split()), report["passed"], sep=",")
' "$notes" "$folder/report.json"
