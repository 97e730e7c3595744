#!/usr/bin/env bash
# Empties one of three local nodes, and times its repair from the other two. Linux only.
# Usage: benchmarks/repair.sh TRIPLES WORK_DIRECTORY [SERVER_OPTION...]
set -euo pipefail

readonly triple_count=$1 work_directory=$2 server_options=("${@:3}")
root=$(realpath "$(dirname "$0")/..")
readonly nunatak=${SERVER_PROGRAM:-$root/dist/bin/nunatak} port=${PORT:-7070}
readonly endpoint=http://127.0.0.1:$port
process_ids=()

start_node() {
  "$nunatak" server --data-dir "$work_directory/node-$1" --port $((port + 10 * $1)) \
    --join "127.0.0.1:$port" --memory 2g --cores 4 --max-local-copy-size 0 --text-index=false \
    "${server_options[@]}" >>"$work_directory/node-$1.log" 2>&1 &
  process_ids[$1]=$!
}

read_metric() {
  { curl -s "http://127.0.0.1:$((port + 10 * $1))/metrics" || true; } |
    awk -v name="$2" 'index($1, name) == 1 && $2 != "NaN" { sum += $2 } END { print sum + 0 }'
}

read_cpu_ticks() {
  awk '{ print $14 + $15 }' "/proc/${process_ids[$1]}/stat"
}

wait_until_settled() {
  until [[ $("$nunatak" status --endpoint "$endpoint" 2>&1 | grep -c '^Settled\| active ') -eq 4 ]]; do
    sleep 0.2
  done
}

mkdir "$work_directory"
trap 'kill -9 "${process_ids[@]}"; wait 2>/dev/null' EXIT
for node in 0 1 2; do
  start_node $node
done
"$nunatak" cluster init --endpoint "$endpoint" >/dev/null
wait_until_settled
"$nunatak" generate --triples "$triple_count" |
  "$nunatak" load --endpoint "$endpoint" --no-spool --format ntriples - 2>&1 | tail -1

for ((run = 0; run < ${RUN_COUNT:-3}; run++)); do
  kill -9 "${process_ids[2]}"
  wait "${process_ids[2]}" 2>/dev/null || true
  rm -r "$work_directory/node-2"
  start_node 2
  # The time starts with the first chunk.
  while [[ $(read_metric 2 'nunatak_background_work_seconds_total{class="repair"') == 0 ]]; do
    sleep 0.1
  done
  start_seconds=$EPOCHREALTIME
  receiver_ticks=$(read_cpu_ticks 2) source_ticks=$(($(read_cpu_ticks 0) + $(read_cpu_ticks 1)))
  until curl -s "$endpoint/status" | grep -Eq '"(isS|s)ettled" ?: ?true'; do
    sleep 0.1
  done
  awk -v start="$start_seconds" -v end="$EPOCHREALTIME" -v tick_rate="$(getconf CLK_TCK)" \
    -v receiver_ticks=$(($(read_cpu_ticks 2) - receiver_ticks)) \
    -v source_ticks=$(($(read_cpu_ticks 0) + $(read_cpu_ticks 1) - source_ticks)) \
    -v bytes="$(read_metric 0 nunatak_stored_bytes)" 'BEGIN {
      printf "%.0f MiB in %.1f s: %.0f MiB/s; CPU of the receiver %.1f s, of the sources %.1f s\n",
        bytes / 2^20, end - start, bytes / 2^20 / (end - start),
        receiver_ticks / tick_rate, source_ticks / tick_rate
    }'
done
