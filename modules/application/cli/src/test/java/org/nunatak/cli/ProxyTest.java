package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clients behind nginx with its default settings, and behind HAProxy with the packaged ones. */
@Timeout(180)
class ProxyTest {
  private static final Path NGINX = Path.of("/usr/sbin/nginx");

  private static final Path HAPROXY = Path.of("/usr/sbin/haproxy");

  @RegisterExtension final ProgramExtension program = new ProgramExtension();

  @Test
  void haproxyUsesTheWeightsOfTheNodesAndMasksAKilledOne() throws Exception {
    assumeTrue(Files.isExecutable(HAPROXY), "haproxy is not installed");
    Files.copy(
        Path.of("../../../packaging/haproxy.cfg"), program.getDirectory().resolve("packaged.cfg"));

    String output =
        program.runSuccessfully(
            """
            bin/nunatak credentials create secrets --hosts 127.0.0.1 >&2
            cat secrets/node/certificate.pem secrets/node/key.pem >nunatak.pem
            cp secrets/ca.pem nunatak-ca.pem
            sed -e '/^ *\\(user\\|group\\|server\\) /d; s|/etc/haproxy/||' \\
              -e "s/bind :7070/bind 127.0.0.1:$((PORT + 3))/" packaged.cfg >haproxy.cfg
            for port in $PORT $((PORT + 1)) $((PORT + 2)); do
              echo "server node$port 127.0.0.1:$port agent-port $((port + 2000))"
            done >>haproxy.cfg
            printf '%s\\n' 'frontend stats' 'bind unix@stats.socket' 'stats uri /' >>haproxy.cfg
            /usr/sbin/haproxy -db -f haproxy.cfg >&2 &
            trap "kill $!" EXIT
            haproxy_pid=$!
            # Waits until the CSV row of a node meets the awk condition $1.
            wait_for_node() {
              until curl -s --unix-socket stats.socket 'http://localhost/;csv' | awk -F, "/^nodes,node/ && $1" | grep . >&2
              do kill -0 $haproxy_pid; sleep 0.1; done
            }
            wait_for_node '$19 < 256' &
            bin/nunatak cluster start --nodes 3 --memory 512m --base-port $PORT --data-dir my-cluster \\
              --credentials secrets/node --weight-agent true --warm-up 0s >&2
            wait $! # A node that was warming up has lowered its weight.
            for port in $PORT $((PORT + 1)) $((PORT + 2)); do wait_for_node "/node$port/ && /,UP,/"; done

            export NUNATAK_ENDPOINT=https://127.0.0.1:$((PORT + 3)) NUNATAK_CA_FILE=secrets/ca.pem
            export NUNATAK_TOKEN_FILE=secrets/admin.token
            seq 20000 | sed 's/.*/<urn:s&> <urn:p> "&" ./' | bin/nunatak load --format ntriples - >&2
            send_query() {
              curl -sf --cacert secrets/ca.pem -H "Authorization: Bearer $(<secrets/read.token)" \\
                -H 'Accept: text/csv' --data-urlencode "query=$1" $NUNATAK_ENDPOINT/sparql
            }
            kill -KILL "$(cat my-cluster/node-2.pid)"
            for _ in {1..12}; do send_query 'SELECT (COUNT(*) AS ?n) { ?s ?p ?o }'; done | grep -c 20000

            send_query 'SELECT * { ?a ?b ?c . ?d ?e ?f }' >result.csv &
            until [[ -s result.csv ]]; do sleep 0.05; done
            kill -KILL $(cat my-cluster/node-[01].pid)
            wait $! || echo curl failed
            """);

    assertThat(output.lines()).containsExactly("12", "curl failed");
  }

  @Test
  void responseOfAKilledNodeDoesNotLookComplete() throws Exception {
    assumeTrue(Files.isExecutable(NGINX), "nginx is not installed");
    Files.writeString(
        program.getDirectory().resolve("nginx.conf"),
        """
        daemon off;
        master_process off;
        pid nginx.pid;
        events {}
        http {
          access_log off;
          client_body_temp_path temp;
          proxy_temp_path temp;
          fastcgi_temp_path temp;
          scgi_temp_path temp;
          uwsgi_temp_path temp;
          server {
            listen 127.0.0.1:%d;
            location / { proxy_pass http://127.0.0.1:%d; }
          }
        }
        """
            .formatted(program.getBasePort() + 3, program.getBasePort()));

    String output =
        program.runSuccessfully(
            """
            bin/nunatak cluster start --nodes 1 --memory 512m --base-port $PORT --data-dir my-cluster >&2
            seq 20000 | sed 's/.*/<urn:s&> <urn:p> "&" ./' >data.nt
            bin/nunatak load data.nt >&2
            %s -p "$PWD" -c nginx.conf -e stderr &
            trap "kill $!" EXIT
            proxy=http://127.0.0.1:$((PORT + 3))
            curl -sf --retry 20 --retry-connrefused --retry-delay 1 $proxy/health >&2
            bin/nunatak export --endpoint $proxy | wc -l

            query='SELECT * { ?a ?b ?c . ?d ?e ?f }'
            curl -sf -o curl.tsv --data-urlencode "query=$query" $proxy/sparql &
            curl_pid=$!
            bin/nunatak query --endpoint $proxy "$query" >cli.tsv &
            cli_pid=$!
            until [[ -s curl.tsv && -s cli.tsv ]]; do sleep 0.05; done
            kill -KILL "$(cat my-cluster/node-0.pid)"
            wait $curl_pid || echo curl failed
            wait $cli_pid || echo query failed
            """
                .formatted(NGINX));

    assertThat(output.lines()).containsExactly("20000", "curl failed", "query failed");
  }
}
