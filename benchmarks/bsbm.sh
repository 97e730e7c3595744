#!/usr/bin/env bash
# Compares stores on the Berlin SPARQL Benchmark, with its own generator and driver, alternately and
# on the same cores. That driver does not check answers; the mean result counts are in the reports.
#
#   bsbm.sh PEER_SCRIPTS WORK_DIRECTORY BSBM_TOOLS PRODUCTS 'STORE...' USE_CASE DRIVER_OPTION...
#
# BSBM_TOOLS is a copy of https://github.com/Tpt/bsbm-tools. USE_CASE is explore or
# businessIntelligence. Typical driver options are -mt 32 -w 300 -runs 600.
set -euo pipefail
(($# >= 6)) || { sed -n '2,8s/^# \?//p' "$0" >&2; exit 2; }
readonly peer_scripts=$1 product_count=$4 stores=$5 use_case=$6
readonly RUN_COUNT=${RUN_COUNT:-3}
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
    report=$work_directory/reports/$store-$use_case-$(date +%s)
    run_tool benchmark.testdriver.TestDriver -idir "$work_directory/parameters" -seed "$RANDOM" \
      -ucf "usecases/$use_case/sparql.txt" -o "$report.xml" "$@" "${query_urls%%,*}" >"$report.txt"
    echo "$store $use_case $(grep -E '^(QMpH|CQET \(geom)' "$report.txt" | tr -s ' \n' ' ')"
    stop_store
  done
done
