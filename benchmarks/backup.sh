#!/usr/bin/env bash
# Times a load, backups, an export and restores on local nodes, and prints each node's CPU seconds, the endpoint's first.
# Usage: benchmarks/backup.sh NEW_DIRECTORY [TRIPLE_COUNT [NODE_COUNT]]. NUNATAK names the program.
set -euo pipefail
nunatak=$(realpath "${NUNATAK:-$(dirname "$0")/../bin/nunatak}")
triple_count=${2:-20000000} node_count=${3:-6}
mkdir "$1" "$1/shared"
cd "$1"

start_cluster() {
  "$nunatak" cluster start --data-dir cluster --nodes "$node_count" --memory 2g --cores 4 \
    --max-local-copy-size 0 --text-index=false --backup-roots "$PWD/shared" >/dev/null
}
delete_cluster() {
  "$nunatak" cluster stop --data-dir cluster >/dev/null
  rm -r cluster
}
read_cpu_ticks() {
  for file in cluster/node-*.pid; do awk '{ print $14 + $15 }' "/proc/$(<"$file")/stat"; done
}
measure_command() {
  local ticks start=$EPOCHREALTIME
  ticks=$(read_cpu_ticks)
  "$nunatak" "${@:2}" >>commands.log 2>&1
  paste <(echo "$ticks") <(read_cpu_ticks) | awk -v name="$1" -v start="$start" -v end="$EPOCHREALTIME" \
    '{ cpu = cpu sprintf(" %.1f", ($2 - $1) / 100) } END { printf "%-26s %6.1f s, CPU%s\n", name, end - start, cpu }'
}

"$nunatak" generate --triples "$triple_count" --output graph.nt >/dev/null 2>&1
trap delete_cluster EXIT
start_cluster
measure_command load load graph.nt
rm graph.nt
measure_command "shared backup" backup --shared "$PWD/shared/backups"
measure_command "shared backup, unchanged" backup --shared "$PWD/shared/backups"
measure_command "local backup" backup local
measure_command "local backup, unchanged" backup local
measure_command "shared export" export --shared --output "$PWD/shared/export"
delete_cluster
start_cluster
measure_command "shared restore" restore --shared "$PWD/shared/backups"
measure_command check check
