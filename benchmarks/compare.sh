#!/usr/bin/env bash
# Compares stores on the generated graph, alternately and on the same cores.
#
#   compare.sh PEER_SCRIPTS WORK_DIRECTORY TRIPLES 'STORE...' 'SCENARIO...'
#
# PEER_SCRIPTS holds virtuoso.sh and fuseki.sh; stores.sh lists the stores. WORK_DIRECTORY keeps the
# data, the stores and the reports; use one per data set. The scenarios:
#
#   load, interactive, analytic, commits
#   long-commits     30 minutes at COMMIT_RATE (default: 2000/s)
#   mixed            QUERY_RATE (default: 4000/s), COMMIT_RATE and 4 analytic clients, for MIXED_SECONDS
#   mixed-peak       the same streams as closed loops, which overload no store
#   working-day      mixed, with loads of DELTA_TRIPLES each (default: 5% of TRIPLES); Nunatak only
#   analyst-queries  the queries of QUERY_FILE (default: analyst-queries.txt) that match QUERY_NAMES
#   cold-start, hot-subjects  Nunatak only; list them first
set -euo pipefail
(($# == 5)) || { sed -n '2,15s/^# \?//p' "$0" >&2; exit 2; }
readonly peer_scripts=$1 triple_count=$3 stores=$4 scenarios=$5
readonly RUN_COUNT=${RUN_COUNT:-3} WARMUP_SECONDS=${WARMUP_SECONDS:-20} DURATION_SECONDS=${DURATION_SECONDS:-15}
readonly QUERY_RATE=${QUERY_RATE:-4000} COMMIT_RATE=${COMMIT_RATE:-2000}
work_directory=$(realpath -m "$2")
mkdir -p "$work_directory/reports"
# shellcheck source=benchmarks/stores.sh
source "$(dirname "$0")/stores.sh"
failure_count=0

# Prints one line per stream and sets report. Only the first measurement after a start has the full warm-up.
run_driver() {
  local name=$1
  shift
  report=$work_directory/reports/$running_store-$name-$(date +%s)
  run_on_client "$nunatak" bench --mix "${MIX:-fixed}" --query-url "$query_urls" --update-url "$update_urls" \
    --warmup "$warmup_seconds" --duration "${duration_seconds:-$DURATION_SECONDS}" --json "$report.json" "$@" \
    >"$report.txt" || failure_count=$((failure_count + 1))
  warmup_seconds=$((WARMUP_SECONDS / 4))
  awk -v prefix="$running_store $name" '
    NF == 5 && /^(interactive|analytic|commits) / { stream = $1 ":"; latency[stream] = "p50 " $3 " p99 " $4 }
    NF == 5 && /^  / { shape_count[stream]++ }
    /requests\/s/ { print prefix, $1, $2 "/s", latency[$1], "worst-window", $8, "geomean", $13,
      "shapes", shape_count[$1], "driver-delay", $(NF - 1) }
    /^load:/ { print prefix, $1, $2 "/s" }
    /^driver:/ { print prefix, $0 }
    /wrong answers/ && ($1 > 0 || $4 > 0) { print prefix, $0 }' "$report.txt"
}

get_analytic_mean() { awk '/^analytic: / { print $13 }' "$report.txt"; }

# Measures the analytic clients alone, then all streams at once, and prints the analytic slowdown.
run_mixed_workload() {
  local name=$1 alone_millis
  duration_seconds=10 run_driver 4-clients-alone --streams analytic
  alone_millis=$(get_analytic_mean)
  warmup_seconds=$WARMUP_SECONDS
  duration_seconds=${MIXED_SECONDS:-$DURATION_SECONDS} run_driver "$@" \
    --query-rate "$QUERY_RATE" --commit-rate "$COMMIT_RATE"
  awk -v prefix="$running_store $name" -v alone="$alone_millis" -v mixed="$(get_analytic_mean)" \
    'BEGIN { printf "%s analytic: %.2f times the time alone\n", prefix, mixed / alone }'
}

count_served_queries() { sum_metrics '^nunatak_request_duration.*_count.*"query"'; }

# Prints the queries/s of 32 clients in each interval of about 2 s from the first request on.
run_cold_start() {
  local previous_count count previous_millis millis rates=
  warmup_seconds=0 duration_seconds=$WARMUP_SECONDS run_driver cold-start \
    --streams interactive --query-rate 0 --query-clients 32 &
  while (($(count_served_queries) < 32)) && kill -0 $!; do sleep 0.1; done
  count=0 millis=$(date +%s%3N)
  for ((interval = 1; interval < WARMUP_SECONDS / 2; interval++)); do
    sleep 2
    previous_count=$count previous_millis=$millis
    count=$(count_served_queries) millis=$(date +%s%3N)
    rates+=" $(((count - previous_count) * 1000 / (millis - previous_millis)))"
  done
  wait $!
  warmup_seconds=$((WARMUP_SECONDS / 4))
  echo "$running_store cold-start rates:$rates"
}

# Appends the first pass and a warm one to the store's reports. A JVM gets a further pass in between.
run_analyst_queries() {
  local command=("$root/benchmarks/time_queries.py" run "${QUERY_FILE:-$root/benchmarks/analyst-queries.txt}"
    "${query_urls##*,}" --names "${QUERY_NAMES:-}" --duration "${QUERY_SECONDS:-0.1}" --timeout "${QUERY_TIMEOUT_SECONDS:-5}")
  run_on_client "${command[@]}" --duration 0 >>"$work_directory/reports/$running_store-first-pass.txt"
  [[ $running_store == virtuoso* ]] || run_on_client "${command[@]}" >/dev/null
  run_on_client "${command[@]}" >>"$work_directory/reports/$running_store-analyst-queries.txt"
}

run_scenario() {
  case $1 in
    cold-start) run_cold_start ;;
    analyst-queries) run_analyst_queries ;;
    interactive)
      run_driver 32-clients --streams interactive --query-rate 0 --query-clients 32
      run_driver 400-clients --streams interactive --query-rate 0 --query-clients 400
      ;;
    analytic) run_driver 1-client --streams analytic --analytic-clients 1 ;;
    commits)
      run_driver peak --streams commits --commit-rate 0
      run_driver "$COMMIT_RATE-per-second" --streams commits --commit-rate "$COMMIT_RATE"
      run_driver 1-client --streams commits --commit-rate 0 --commit-clients 1
      ;;
    hot-subjects)
      # shellcheck disable=SC2086 # Each URL is one argument.
      run_on_client "$JAVA_HOME/bin/java" "$root/benchmarks/HotSubjects.java" 2000 \
        $((warmup_seconds + DURATION_SECONDS)) ${update_urls//,/ } &
      run_driver hot-subjects --streams interactive --timeout 5
      wait $!
      ;;
    long-commits) duration_seconds=1800 run_driver 30-minutes --streams commits --commit-rate "$COMMIT_RATE" ;;
    mixed) run_mixed_workload mixed ;;
    mixed-peak) run_driver mixed-peak --query-rate 0 --query-clients 32 --commit-rate 0 ;;
    working-day)
      [[ -n $load_urls ]] || { echo "working-day needs an atomic online load, which $running_store lacks" >&2; exit 2; }
      rm "$(get_store_directory "$running_store")/loaded"
      # The reported rate includes the last publication, so more than the required 300,000 is offered.
      run_mixed_workload working-day --load-url "$load_urls" --load-rate 320000 --delta-triples "${DELTA_TRIPLES:-0}"
      ;;
    *) echo "unknown scenario $1" >&2; exit 2 ;;
  esac
}

if [[ ! -d $work_directory/data ]]; then
  # shellcheck disable=SC2086 # GENERATE_OPTIONS is a list of words, such as --opaque-iris.
  "$nunatak" generate --triples "$triple_count" --output-directory "$work_directory/data" --files 16 ${GENERATE_OPTIONS:-}
  sync
fi
for ((run = 0; run < RUN_COUNT; run++)); do
  for store in $stores; do
    if [[ " $scenarios " == *' load '* ]] || ! is_loaded "$store"; then
      load_store "$store" "$work_directory"/data/*.nt
    fi
    warmup_seconds=$WARMUP_SECONDS
    for scenario in ${scenarios/load/}; do
      [[ -n $running_store ]] || { start_store "$store"; warm_cache; }
      run_scenario "$scenario"
    done
    stop_store
  done
done
((failure_count == 0))
