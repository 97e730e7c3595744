# shellcheck shell=bash
# Loads, starts and stops the compared stores on SERVER_CPUS. Sourced by the comparison scripts,
# which set peer_scripts and work_directory. A store is nunatak-N (N nodes), virtuoso,
# virtuoso-parallel (intra-query parallelism on) or fuseki.

readonly SERVER_CPUS=${SERVER_CPUS:-0-15}
readonly CLIENT_CPUS=${CLIENT_CPUS:-16-31}
readonly PORT=${PORT:-7070}
readonly CLUSTER_MEMORY_GIB=${CLUSTER_MEMORY_GIB:-36}
readonly TEXT_INDEX_TIMEOUT_SECONDS=${TEXT_INDEX_TIMEOUT_SECONDS:-300}
root=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
# shellcheck source=bin/find-jdk.sh
source "$root/bin/find-jdk.sh"
"$root/bin/build"
readonly nunatak=$root/dist/bin/nunatak
# The launcher of the nodes and the loader. Another version can thus face this version's driver.
readonly SERVER_PROGRAM=${SERVER_PROGRAM:-$nunatak}
running_store=

run_on_server() { taskset -c "$SERVER_CPUS" "$@"; }
run_on_client() { taskset -c "$CLIENT_CPUS" "$@"; }
get_store_directory() { echo "$work_directory/${1%-parallel}"; }

run_peer_script() {
  local store=$1 subcommand=$2 thread_count=1
  [[ $store != *-parallel ]] || thread_count=$(run_on_server nproc)
  # Like Nunatak, Virtuoso must fsync each commit, which it does not by default.
  VIRTUOSO_LOG_FSYNC=1 VIRTUOSO_THREADS_PER_QUERY=$thread_count VIRTUOSO_LOAD_SQL_PORT=$((PORT + 1)) run_on_server \
    bash "$peer_scripts/${store%-parallel}.sh" "$subcommand" "$(get_store_directory "$store")" "${@:3}"
}

run_virtuoso_sql() {
  "$work_directory/virtuoso/env/bin/isql" "127.0.0.1:$((PORT + 1))" dba dba VERBOSE=OFF BANNER=OFF PROMPT=OFF <<<"$1"
}

# Sets query_urls, update_urls and, for Nunatak, load_urls to comma-separated lists.
start_store() {
  local store=$1 node_count=${1#nunatak-} urls
  running_store=$store
  if [[ $store == nunatak-* ]]; then
    # shellcheck disable=SC2086 # SERVER_OPTIONS is a list of words, such as --warm-up=20s.
    run_on_server "$SERVER_PROGRAM" cluster start --nodes "$node_count" --base-port "$PORT" \
      --data-dir "$(get_store_directory "$store")" --memory "$((CLUSTER_MEMORY_GIB / node_count))g" \
      ${SERVER_OPTIONS:-} >>"$work_directory/stores.log"
    query_urls=$(seq -s, -f 'http://127.0.0.1:%g/sparql' "$PORT" $((PORT + node_count - 1)))
    update_urls=$query_urls
    load_urls=${query_urls//sparql/data?default}
  else
    urls=$(run_peer_script "$store" start "$PORT")
    query_urls=$(sed -n 's/^query_url=//p' <<<"$urls")
    update_urls=$(sed -n 's/^update_url=//p' <<<"$urls")
    load_urls=
  fi
}

# Reads the whole running store into memory, so that no measurement waits for the disk.
warm_cache() {
  case $running_store in
    # A backup passes every used page through the buffer pool.
    virtuoso*) run_virtuoso_sql "backup '/dev/null';" >>"$work_directory/stores.log" ;;
    *) find "$(get_store_directory "$running_store")" -type f -exec cat {} + >/dev/null 2>&1 || true ;;
  esac
}

stop_store() {
  case $running_store in
    '') ;;
    nunatak-*) "$SERVER_PROGRAM" cluster stop --data-dir "$(get_store_directory "$running_store")" >>"$work_directory/stores.log" ;;
    *)
      run_peer_script "$running_store" stop
      # A large process keeps its listener for a moment after its main thread has exited.
      while [[ -n $(ss -Hltn "sport = :$PORT") ]]; do sleep 0.1; done
      ;;
  esac
  running_store=
}
trap stop_store EXIT

# Replaces the contents of a stopped store with the files, and prints the time and the disk use.
load_store() {
  local store=$1 directory start_millis elapsed_millis
  shift
  directory=$(get_store_directory "$store")
  if [[ $store == nunatak-* ]]; then
    rm -rf "$directory"
    start_store "$store"
    start_millis=$(date +%s%3N)
    run_on_server "$SERVER_PROGRAM" load --endpoint "http://127.0.0.1:$PORT" "$@" >>"$work_directory/stores.log"
    elapsed_millis=$(($(date +%s%3N) - start_millis))
    wait_until_settled
    wait_until_text_indexed
    stop_store
    printf '%s load: seconds=%d.%03d bytes=%d\n' "$store" $((elapsed_millis / 1000)) \
      $((elapsed_millis % 1000)) "$(count_bytes "$directory")"
  else
    [[ -d $directory ]] || run_peer_script "$store" install >>"$work_directory/stores.log"
    rm -rf "$directory/database"
    printf '%s load: ' "$store"
    run_peer_script "$store" load "$@"
  fi
  print_used_space "$store"
  touch "$directory/loaded"
}

count_bytes() { du -csB1 "$@" | tail -1 | cut -f1; }

# Prints the bytes of a stopped store without logs and free pages, for all replicas together.
print_used_space() {
  local directory
  directory=$(get_store_directory "$1")
  case $1 in
    nunatak-*)
      echo "$1 space: statements=$(count_bytes "$directory"/node-*/store-*/statements)" \
        "lexicon=$(count_bytes "$directory"/node-*/store-*/lexicon)"
      ;;
    virtuoso*)
      start_store "$1"
      run_virtuoso_sql "status('');" |
        awk -v store="$1" '/File size/ { printf "%s space: used-pages=%.0f\n", store, ($4 - $6) * 8192 }'
      stop_store
      ;;
  esac
}

is_loaded() { [[ -e $(get_store_directory "$1")/loaded ]]; }

wait_until_settled() {
  curl -sf -o /dev/null --retry 120 --retry-delay 1 "http://127.0.0.1:$PORT/health?settled=true"
}

# Prints the sum over all nodes of the metrics whose lines match the regular expression $1.
sum_metrics() {
  local urls=${query_urls//sparql/metrics}
  # shellcheck disable=SC2086 # Each URL is one argument.
  curl -sf ${urls//,/ } | awk -v pattern="$1" '$0 ~ pattern { sum += $2 } END { printf "%d", sum }'
}

# Otherwise the first measurements would share their cores with the indexing of the loaded terms.
wait_until_text_indexed() {
  local start_seconds=$SECONDS
  while (($(sum_metrics ^nunatak_text_unindexed_terms) > 0 && SECONDS < start_seconds + TEXT_INDEX_TIMEOUT_SECONDS)); do
    sleep 1
  done
  echo "$running_store text index: seconds=$((SECONDS - start_seconds)) unindexed=$(sum_metrics ^nunatak_text_unindexed_terms)"
}
