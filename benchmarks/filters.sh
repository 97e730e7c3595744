#!/usr/bin/env bash
# Loads a generated graph into a new local cluster, and times text searches and long IN lists on it.
# Usage: benchmarks/filters.sh TRIPLES NODES WORK_DIRECTORY
# SERVER_PROGRAM names the launcher of another version to measure.
set -euo pipefail

readonly triple_count=$1 node_count=$2 work_directory=$3
root=$(realpath "$(dirname "$0")/..")
# shellcheck source=bin/find-jdk.sh
source "$root/bin/find-jdk.sh"
readonly nunatak=${SERVER_PROGRAM:-$root/dist/bin/nunatak}
readonly url=http://127.0.0.1:${PORT:-7070}
readonly input_directory=$work_directory/input-$triple_count
readonly cluster_directory=$work_directory/cluster

[[ -d $input_directory ]] ||
  "$nunatak" generate --triples "$triple_count" --output-directory "$input_directory"
"$nunatak" cluster start --nodes "$node_count" --base-port "${PORT:-7070}" \
  --data-dir "$cluster_directory" --memory "${NODE_MEMORY:-6g}" >/dev/null
trap '"$nunatak" cluster stop --data-dir "$cluster_directory" >/dev/null; rm -rf "$cluster_directory"' EXIT

"$nunatak" load --endpoint "$url" "$input_directory" 2>&1 | tail -1
curl -fsS "$url/metrics" | grep '^nunatak_text_[iu]' || true
"$JAVA_HOME/bin/java" "$root/benchmarks/TimeFilters.java" "$url/sparql" "${SECONDS_PER_KIND:-3}"
