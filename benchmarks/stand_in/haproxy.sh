#!/usr/bin/env bash
# A command for --balancer: runs HAProxy with packaging/haproxy.cfg, on loopback and for $NODES.
# Give the nodes --weight-agent. HAPROXY names another program than the one on PATH.
set -euo pipefail
root=$(dirname "$(readlink -f "$0")")/../..
configuration=$(mktemp)
{
  tls_edit="s|ca-file .*|ca-file ${NUNATAK_CA_FILE:-}|"
  [[ -n ${NUNATAK_CA_FILE:-} ]] || tls_edit='/ca-file /d'
  sed -E -e '/^ *(user|group|server) /d' -e "s/^( *bind) .*/\1 127.0.0.1:$BALANCER_PORT/" \
    -e "$tls_edit" "$root/packaging/haproxy.cfg"
  for node in $NODES; do
    echo "    server $node $node agent-port $((${node##*:} + 2000))"
  done
} >"$configuration"
exec <"$configuration"
rm "$configuration"
exec "${HAPROXY:-haproxy}" -db -f /dev/stdin
