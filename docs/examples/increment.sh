#!/usr/bin/env bash
# Increments a counter in a read-then-write transaction with curl.
# Usage: increment.sh URL [CURL_OPTION...]
set -euo pipefail
url=$1
shift
counter='<urn:example:counter> <urn:example:value>'

while true; do
  result=$(curl -sSf "$@" -H 'Accept: text/tab-separated-values' \
    -w '%header{nunatak-snapshot}' \
    --data-urlencode "query=SELECT ?value { $counter ?value }" "$url/sparql")
  value=$(sed -n 2p <<<"$result")
  snapshot=$(tail -n 1 <<<"$result")

  # --retry repeats the request after 503 and 504; the key makes that safe.
  status=$(curl -sS "$@" --retry 5 -o /dev/null -w '%{http_code}' \
    -H "Idempotency-Key: $(od -An -N16 -tx1 /dev/urandom | tr -d ' ')" \
    --data-urlencode "update=DELETE DATA { $counter $value }; INSERT DATA { $counter $((value + 1)) }" \
    "$url/update?snapshot=$snapshot")
  case $status in
    2??) echo $((value + 1)) && exit ;;
    409) ;; # Another client changed the counter: read it again.
    *) echo "the update failed with status $status" >&2 && exit 1 ;;
  esac
done
