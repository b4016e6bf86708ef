#!/bin/bash
# Runs a workload as separate parts on this machine, with each guardian held to
# two cores, so that a flood cannot hide in the cores of a large machine.
#
#   pinned.sh HARBORMINT_LAB WORKLOAD [FIRST_CORE] [FIRST_PORT]
#
# CORES sets another number of cores. Each of the workload's `workers` gets as many of its own.
# CURVE is the HARBORMINT_CURVE of guardians and workers alone, and FOLDER a new folder for the results.
set -u
program=$1 workload=$2 core=${3:-0} port=${4:-7000}
dir=${FOLDER:-$(mktemp -d)}
mkdir -p "$dir"
here=127.0.0.1
run=("$program" bench "$workload" --seed $RANDOM --first-port "$port" --work-dir "$dir"
  --gateway-hosts "$here,$here" --reserve-host "$here")
cores=${CORES:-2} workers=$(sed -n 's/^workers = \([0-9]*\).*/\1/p' "$workload")
guardians=$(sed -n 's/^guardians = \([0-9]*\).*/\1/p' "$workload") machines=()
for ((number = 0; number < guardians; number++)); do
  machines+=("guardian-$number")
  run+=(--guardian-hosts "$here")
done
for ((number = 0; number < guardians * ${workers:-0}; number++)); do
  machines+=("worker-$((number / workers))-$((number % workers))")
  run+=(--worker-hosts "$here")
done
pinned=${#machines[@]}
machines+=(gateway-0,gateway-1,reserve generator-0)
grep -qE 'flood_(reads|collects)' "$workload" && machines+=(strangers-0,strangers-1,strangers-2,strangers-3)

for parts in "${machines[@]}"; do
  "${run[@]}" --parts "$parts" >"$dir/$parts.log" 2>&1 &
done
wait

start=$(($(date +%s) + 15))
for number in "${!machines[@]}"; do
  parts=${machines[number]} pin=()
  first=$((core + cores * number)) rest=$((core + cores * pinned))
  if ((number < pinned)); then
    pin=(env ${CURVE:+"HARBORMINT_CURVE=$CURVE"} taskset -c "$first-$((first + cores - 1))")
  elif [ -n "$workers" ]; then
    pin=(taskset -c "$rest-$(($(nproc) - 1))")
  fi
  "${pin[@]}" "${run[@]}" --parts "$parts" --start-at $start --results "$dir/$parts.json" \
    >>"$dir/$parts.log" 2>&1 &
  pids[number]=$!
done
# Servers stay long after they have written their results.
for number in "${!machines[@]}"; do
  until [ -s "$dir/${machines[number]}.json" ] || ! kill -0 "${pids[number]}" 2>/dev/null; do sleep 1; done
done
kill "${pids[@]}" 2>/dev/null
wait
"$program" bench-merge "$dir"/*.json --report "$dir/report"
passed=$?
find "$dir" -mindepth 2 -maxdepth 2 ! -name logs -exec rm -r {} +
echo "The report and the logs are in $dir"
exit $passed
