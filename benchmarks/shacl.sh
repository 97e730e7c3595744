#!/usr/bin/env bash
# Compares commits without and with bound shapes, alternately, on local nodes that partition the data.
# Usage: benchmarks/shacl.sh NEW_DIRECTORY [COMMIT_RATE [NODE_COUNT [TRIPLE_COUNT]]]. NUNATAK names the program.
set -euo pipefail
nunatak=$(realpath "${NUNATAK:-$(dirname "$0")/../bin/nunatak}")
shapes_file=$(realpath "$(dirname "$0")/shapes.trig")
commit_rate=${2:-2000} node_count=${3:-6} triple_count=${4:-2000000}
mkdir "$1"
cd "$1"

run_commits() {
  "$nunatak" bench --mix fixed --query-url http://127.0.0.1:7070/sparql --streams commits --commit-rate "$commit_rate" \
    --update-url "$(seq -s, -f http://127.0.0.1:%g/update 7070 $((7069 + node_count)))" \
    --warmup "$2" --duration 6 | awk -v label="$1" '/^commits / { $1 = label; print }'
}

"$nunatak" cluster start --data-dir cluster --nodes "$node_count" --memory 2g --cores 4 \
  --max-local-copy-size 0 --text-index=false --added-round-trip 2ms >/dev/null
trap '"$nunatak" cluster stop --data-dir cluster >/dev/null' EXIT
"$nunatak" generate --triples "$triple_count" | "$nunatak" load --format ntriples - >/dev/null 2>&1
"$nunatak" load "$shapes_file" >/dev/null 2>&1

TIMEFORMAT='bind %1R s'
for warmup_seconds in 25 2 2; do
  time "$nunatak" shapes bind urn:shapes --graph default >/dev/null
  run_commits bound "$warmup_seconds"
  "$nunatak" shapes unbind urn:shapes >/dev/null
  run_commits unbound 2
done
run_commits beside-bind 0 &
time "$nunatak" shapes bind urn:shapes --graph default >/dev/null
wait
