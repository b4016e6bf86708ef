#!/bin/bash
# Sends a rising load to four guardians that have so many workers each. The report goes to FOLDER, if that is set.
# Run it from the root of the repository, after `cargo build --release`.
#
#   measure.sh WORKERS FIRST_RATE LAST_RATE
#
# Each guardian and each worker is held to one core, so five workers need 24 and leave 8 for the gateways and
# the load. They use the slowest field, or those 8 would be full first.
set -euo pipefail
workers=$1 first=$2 last=$3
folder=${FOLDER:-$(mktemp -d)}
sed -e "s/^guardians = .*/guardians = 4\nworkers = $workers/" \
    -e "s/{ seconds = 8, rate = [0-9_]*/{ seconds = 6, rate = 100, end_rate = $first/" \
    -e "s/{ seconds = 60, .*/{ seconds = 30, rate = $first, end_rate = $last },/" \
    workloads/ramp.toml >"$folder/ramp.toml"
CORES=1 CURVE=blst FOLDER=$folder workloads/floods/pinned.sh target/release/harbormint-lab "$folder/ramp.toml"
