package org.nunatak.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clients behind nginx with its default settings, with which it speaks HTTP/1.0 to the node. */
@Timeout(180)
class ProxyTest {
  private static final Path NGINX = Path.of("/usr/sbin/nginx");

  @RegisterExtension final ProgramExtension program = new ProgramExtension();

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
