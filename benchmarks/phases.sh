#!/usr/bin/env bash
# Shows where the time of the first load, the working day and the peaks goes, on one Linux machine.
# Each node has cores of its own, from core 0 on. The drivers and loaders get the remaining cores.
#
# Usage: benchmarks/phases.sh NEW_DIRECTORY TRIPLES [LAUNCHER]
# NODE_COUNT (12), NODE_CORES (2), NODE_MEMORY (6g) and DAY_SECONDS (60) size the run.
set -euo pipefail
root=$(dirname "$(dirname "$(readlink -f "$0")")")
# shellcheck source=bin/find-jdk.sh
source "$root/bin/find-jdk.sh"
directory=$1 triple_count=$2 launcher=${3:-$root/dist/bin/nunatak}
node_count=${NODE_COUNT:-12} node_cores=${NODE_CORES:-2} day_seconds=${DAY_SECONDS:-60}
driver_cores=$((node_count * node_cores))-$(($(nproc --all) - 1))
mkdir "$directory"

# A node may copy an eighth of the graph, at 17 bytes per triple.
server_options="--memory ${NODE_MEMORY:-6g} --cores $node_cores --added-round-trip 3ms"
server_options+=" --max-local-copy-size $((triple_count * 17 / 8 >> 20))m"

run_steps() {
  taskset -c "$driver_cores" "$root/benchmarks/stand_in/run.py" \
    --directory "$directory" --program "$launcher" --nodes-per-host "$node_count" \
    --triples "$triple_count" --server-options="$server_options" --step-timeout 600 \
    --bench-options='--analytic-variants 1 --check-time 20' "$@" >>"$directory/steps.log"
}

sample_cores() {
  while sleep 0.2; do
    sed -n "s/^cpu\([0-9]\)/$(date +%s%3N) \1/p" /proc/stat
  done >"$directory/cores.txt"
}

start_recording() {
  local index=$1 process_id session=org.nunatak.load.service.LoadSession
  local stager=org.nunatak.storage.staging.LoadStager
  process_id=$(<"$directory/node-$index.pid")
  # A thread that starts during the first call can inherit the former cores.
  for _ in 1 2; do
    taskset -a -p -c "$((index * node_cores))-$(((index + 1) * node_cores - 1))" "$process_id" || :
  done
  "$JAVA_HOME/bin/jcmd" "$process_id" JFR.start name=phases settings=none maxsize=0 \
    "filename=$directory/node-$index.jfr" \
    +jdk.CPUTimeSample#{enabled=true,throttle=20ms,stackTrace=true} \
    +jdk.{ThreadPark,JavaMonitorWait,JavaMonitorEnter}#{enabled=true,threshold=20ms,stackTrace=true} \
    +jdk.MethodTrace#enabled=true \
    "+jdk.MethodTrace#filter=$session::addPart;$session::sort;$session::stage;$stager::sealLoad;$stager::finishSeal;$stager::publishLoad"
}

# The limits of the disk and of the input: 4 GiB written and synced, and 10 million triples generated.
{
  dd if=/dev/zero "of=$directory/probe" bs=4M count=1024 conv=fsync 2>&1 | sed -n 's/.*s, /disk: /p'
  rm "$directory/probe"
  TIMEFORMAT='bytes of input in %1R s'
  time taskset -c "$driver_cores" "$launcher" generate --triples 10000000 2>/dev/null | wc -c | tr '\n' ' '
} >"$directory/loads.txt" 2>&1

sample_cores &
sampler_id=$!
trap 'kill $sampler_id; run_steps stop' EXIT
run_steps start
for ((index = 0; index < node_count; index++)); do start_recording "$index" >/dev/null; done
run_steps load
# Files are deleted while du reads the directories.
{ du -smc "$directory"/node-*/ 2>/dev/null || :; } | tail -n 1 | sed 's/\stotal/ MiB stored after the first load/' >>"$directory/loads.txt"

# The nightly load adds a twentieth, and its input is not paced.
status=0
run_steps "mixed --warmup $day_seconds --duration 20" \
  "day --warmup 3 --duration $day_seconds --load-rate 100000000 --delta-triples $((triple_count / 20))" || status=$?
for ((index = 0; index < node_count; index++)); do
  "$JAVA_HOME/bin/jcmd" "$(<"$directory/node-$index.pid")" JFR.stop name=phases >/dev/null
done
run_steps 'peak --warmup 8 --duration 12' 'commit-peak --warmup 5 --duration 12' || status=$?
"$JAVA_HOME/bin/java" "$root/benchmarks/LoadPhases.java" "$directory" "$node_count" "$node_cores" >>"$directory/loads.txt"
"$root/benchmarks/stand_in/run.py" --directory "$directory" report >"$directory/requests.txt" || status=$?
cat "$directory/requests.txt" "$directory/loads.txt"
exit "$status"
