#!/bin/bash
# Runs one load of bugs 581, 583 and 584, from the root of a checkout, and prints its figures.
# Usage: bug-581-loads.sh FOLDER_OF_PROGRAMS overload|memory|cold|thin
set -eu
programs=$(realpath "$1") name=$2 work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
guardian_threads='' gateway_threads=''
case $name in
overload)
    guardian_threads=2 gateway_threads=2
    load='guardians = 4
phase = [{ seconds = 3, rate = 800 }, { seconds = 8, rate = 12000, burst = true, measured = false }, { seconds = 22, rate = 800 }]
network = { round_trip_ms = 80 }' ;;
memory)
    guardian_threads=8
    load='guardians = 4
guardian_memory_mb = 512
preloaded_spent = 50_000_000
phase = [{ seconds = 35, rate = 4000 }]
network = { round_trip_ms = 80 }
fault = [{ at_s = 15, for_s = 8, guardians = [3], kind = "pause" }]' ;;
cold)
    guardian_threads=1
    load='guardians = 7
phase = [{ seconds = 2, rate = 4000, measured = false }, { seconds = 23, rate = 1500 }]
network = { round_trip_ms = 200, gateway_round_trip_ms = 80 }
fault = [{ guardians = [5, 6], kind = "kill" }]' ;;
thin)
    load='guardians = 7
phase = [{ seconds = 8, rate = 600 }, { seconds = 12, rate = 2500, burst = true, measured = false }, { seconds = 5, rate = 150, measured = false }]
network = { round_trip_ms = 80, jitter_ms = 5, gateway_round_trip_ms = 80, tls = true, link_mbit_s = 25 }' ;;
esac
{ echo "name = '$name'"; echo "$load"; sed -n '/^mix/,/^skew/p' workloads/thin_links.toml; } > "$work/load.toml"

# The benchmark has no option for its servers' threads.
cat > "$work/program" <<END
#!/bin/bash
case \$1 in guardian) threads=$guardian_threads ;; gateway) threads=$gateway_threads ;; esac
for word; do
    [ "\$last" = --threads ] && word=\${threads:-\$word}
    words+=("\$word") last=\$word
done
exec "$programs/harbormint" "\${words[@]}"
END
chmod +x "$work/program"

"$programs/harbormint-lab" bench "$work/load.toml" --program "$work/program" --work-dir "$work" \
    --excuse-lag --report "$work/report.json" > "$work/log" 2>&1 || [ -e "$work/report.json" ] || tail -3 "$work/log"
python3 - "$work/report.json" <<'END'
import json, sys
report = json.load(open(sys.argv[1]))
keys = dict(served="served", p99="p99_ms", mb="guardian_rss_mb", cpu="guardian_cpu_us_per_served", wrong="wrong_answers", lag="generator_lag_p99_ms",
            burst="burst_reissues_per_s", refusal="burst_refusal_p99_ms", answer="burst_answer_p99_ms", back="recovery_s")
lines = [" ".join([report["name"], *(f"{short}={report[key]:.5g}" for short, key in keys.items() if report[key] is not None), report["curve_backend"]])]
spans = [report["timeline"][at:at + 5] for at in range(0, min(35, len(report["timeline"])), 5)]
for key in "reissued", "turned_away", "p99_ms":
    lines.append(" ".join(["", key, *(f"{sum(min(second[key] or 0, 99999) for second in span) / len(span):.0f}" for span in spans)]))
print("\n".join(lines))
END
