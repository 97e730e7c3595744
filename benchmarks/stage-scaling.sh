#!/usr/bin/env bash
# Prints how much faster the analytic queries are on 16 nodes than on 4, with one core per node and
# no read copies. It needs 17 idle cores. See analytic-scaling.sh for the arguments.
# Usage: benchmarks/stage-scaling.sh TRIPLES WORK_DIRECTORY [BENCH_OPTION...]
set -euo pipefail

mkdir -p "$2"
for node_count in 4 16; do
  SERVER_OPTIONS='--max-local-copy-size 0' "$(dirname "$0")/analytic-scaling.sh" \
    "$1" "$node_count" "$2/$node_count" "${@:3}" >"$2/$node_count.txt"
done
sed -n 's/.*eometric mean p50 \([0-9.,]*\).*/\1/p' "$2/4.txt" "$2/16.txt" | tr -d , | paste -s |
  awk '{ printf "4 nodes: %s ms; 16 nodes: %s ms; speedup %.2f\n", $1, $2, $1 / $2 }'
