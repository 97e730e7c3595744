#!/usr/bin/env bash
# Compares stores on the Lehigh University Benchmark, alternately and on the same cores. All stores
# load the same materialized entailments, and their answers are compared with each other.
#
#   lubm.sh PEER_SCRIPTS WORK_DIRECTORY LUBM_DIRECTORY UNIVERSITIES 'STORE...' interactive|analytic
#
# LUBM_DIRECTORY holds the benchmark's ontology univ-bench.owl, its queries as queries/1.rq to
# queries/14.rq, and in data/ its generator's output for UNIVERSITIES, one file per department.
set -euo pipefail
(($# == 6)) || { sed -n '2,8s/^# \?//p' "$0" >&2; exit 2; }
readonly peer_scripts=$1 lubm_directory=$3 university_count=$4 stores=$5 scenario=$6
readonly RUN_COUNT=${RUN_COUNT:-3} WARMUP_SECONDS=${WARMUP_SECONDS:-20} DURATION_SECONDS=${DURATION_SECONDS:-10}
work_directory=$(realpath -m "$2")
mkdir -p "$work_directory"
touch "$work_directory/answers.tsv"
# shellcheck source=benchmarks/stores.sh
source "$(dirname "$0")/stores.sh"
failure_count=0

run_program() {
  run_on_client "$JAVA_HOME/bin/java" -Xmx8g -XX:+UseParallelGC \
    -cp "$root/dist/lib/$(<"$root/dist/lib/current")/*" "$root/benchmarks/$1.java" "${@:2}"
}

[[ -d $work_directory/data ]] ||
  run_program MaterializeLubm "$lubm_directory/univ-bench.owl" "$lubm_directory/data" "$work_directory/data"
for ((run = 0; run < RUN_COUNT; run++)); do
  for store in $stores; do
    is_loaded "$store" || load_store "$store" "$work_directory"/data/*.nt.gz
    start_store "$store"
    warm_cache
    run_program LubmDriver "$lubm_directory/queries" "$university_count" "$work_directory/answers.tsv" \
      "$query_urls" "$WARMUP_SECONDS" "$DURATION_SECONDS" "$scenario" |
      sed "s/^/$store /" || failure_count=$((failure_count + 1))
    stop_store
  done
done
((failure_count == 0))
