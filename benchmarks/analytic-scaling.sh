#!/usr/bin/env bash
# Times the analytic queries on local nodes that each have one core and a loopback address of their
# own, so that more nodes mean more cores, as on separate machines. Linux only.
# Usage: benchmarks/analytic-scaling.sh TRIPLES NODES WORK_DIRECTORY [BENCH_OPTION...]
# The first run loads the graph, and later runs with the same WORK_DIRECTORY reuse it.
# SERVER_OPTIONS has further options for every node.
set -euo pipefail

readonly triple_count=$1 node_count=$2 work_directory=$3
root=$(realpath "$(dirname "$0")/..")
readonly nunatak=${SERVER_PROGRAM:-$root/dist/bin/nunatak} port=${PORT:-7070}
readonly endpoint=http://127.0.0.1:$port

read -ra server_options <<<"${SERVER_OPTIONS:-}"

is_new=true
[[ ! -e $work_directory/node-1/identity ]] || is_new=false
mkdir -p "$work_directory"
process_ids=()
trap 'kill -9 "${process_ids[@]}"; wait 2>/dev/null' EXIT
for ((node = 1; node <= node_count; node++)); do
  "$nunatak" server --data-dir "$work_directory/node-$node" --host "127.0.0.$node" --port "$port" \
    --join "127.0.0.1:$port" --memory "${NODE_MEMORY:-2g}" --cores 1 --added-round-trip 2ms \
    --max-range-size $((triple_count / 2)) --max-copy-rate 0 "${server_options[@]}" \
    >"$work_directory/node-$node.log" 2>&1 &
  process_ids+=($!)
done
if $is_new; then
  "$nunatak" cluster init --endpoint "$endpoint"
fi
until [[ $("$nunatak" status --endpoint "$endpoint" 2>&1 | grep -c '^Settled\| active ') -gt $node_count ]]; do
  sleep 1
done
if [[ ! -e $work_directory/loaded ]]; then
  "$nunatak" generate --triples "$triple_count" |
    "$nunatak" load --endpoint "$endpoint" --format ntriples - 2>&1 | tail -1
  touch "$work_directory/loaded"
fi

query_urls=$(seq -s, -f "http://127.0.0.%g:$port/sparql" "$node_count")
# Every node copies the graph and compiles its code before it is confined to its core.
"$nunatak" bench --mix fixed --query-url "$query_urls" --streams interactive,analytic --query-rate $((30 * node_count)) \
  --query-clients $((2 * node_count)) --warmup 0 --duration "${COPY_SECONDS:-15}" >/dev/null
for ((core = 0; core < node_count; core++)); do
  taskset -apc "$core" "${process_ids[core]}" >/dev/null 2>&1 || true
done
"$nunatak" bench --mix fixed --query-url "$query_urls" --streams analytic --analytic-clients 1 --traffic "${@:4}"
