#!/usr/bin/env bash
# Compares stores on the Berlin SPARQL Benchmark, with its own generator and driver, alternately and
# on the same cores. That driver does not check answers; the mean result counts are in the reports.
#
#   bsbm.sh PEER_SCRIPTS WORK_DIRECTORY BSBM_TOOLS PRODUCTS 'STORE...' USE_CASE DRIVER_OPTION...
#
# BSBM_TOOLS is a copy of https://github.com/Tpt/bsbm-tools. USE_CASE is explore or
# businessIntelligence. A driver takes one URL, so DRIVER_COUNT of them run, spread over the nodes.
set -euo pipefail
(($# >= 6)) || { sed -n '2,8s/^# \?//p' "$0" >&2; exit 2; }
readonly peer_scripts=$1 product_count=$4 stores=$5 use_case=$6
readonly RUN_COUNT=${RUN_COUNT:-3} DRIVER_COUNT=${DRIVER_COUNT:-1}
work_directory=$(realpath -m "$2")
tools=$(realpath "$3")
shift 6
mkdir -p "$work_directory/reports"
# shellcheck source=benchmarks/stores.sh
source "$(dirname "$0")/stores.sh"

# The tools read their dictionaries and queries from the working directory.
run_tool() {
  (cd "$tools" && run_on_client "$JAVA_HOME/bin/java" -Xmx4g -Dhttp.maxConnections=1000 -cp 'lib/*' "$@")
}

if [[ ! -d $work_directory/data ]]; then
  mkdir "$work_directory/data"
  run_tool benchmark.generator.Generator -fc -pc "$product_count" -s nt -nof 16 \
    -fn "$work_directory/data/part" -dir "$work_directory/parameters" | tail -1
fi
for ((run = 0; run < RUN_COUNT; run++)); do
  for store in $stores; do
    is_loaded "$store" || load_store "$store" "$work_directory"/data/*.nt
    start_store "$store"
    warm_cache
    report=$work_directory/reports/$store-$use_case-$(date +%s)
    IFS=, read -ra urls <<<"$query_urls"
    pids=()
    for ((driver = 0; driver < DRIVER_COUNT; driver++)); do
      run_tool benchmark.testdriver.TestDriver -idir "$work_directory/parameters" \
        -seed $((run * DRIVER_COUNT + driver + 1)) -ucf "usecases/$use_case/sparql.txt" \
        -o "$report-$driver.xml" "$@" "${urls[driver % ${#urls[@]}]}" >"$report-$driver.txt" &
      pids+=($!)
    done
    for pid in "${pids[@]}"; do wait "$pid"; done
    awk -v prefix="$store $use_case" '
      /^QMpH:/ { mix_rate += $2 }
      /^AQET\(geom/ { log_sum += log($2); query_count++ }
      /^Number of timeouts:/ { timeout_count += $4 }
      END { printf "%s: %d mixes/hour, geometric mean %.2f ms, %d timeouts\n", prefix, mix_rate,
        1000 * exp(log_sum / query_count), timeout_count }' "$report"-*.txt
    stop_store
  done
done
