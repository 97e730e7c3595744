package org.nunatak.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.nunatak.server.settings.Units;
import picocli.CommandLine.Option;

/** The options of every command that talks to a node; a picocli mixin. */
final class EndpointOptions {
  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      defaultValue = "${env:NUNATAK_ENDPOINT:-http://127.0.0.1:7070}",
      description =
          "Any node of the cluster (default: NUNATAK_ENDPOINT, or http://127.0.0.1:7070).")
  private String endpoint = "";

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      defaultValue = "${env:NUNATAK_TOKEN_FILE}",
      description =
          "File with the access token (default: NUNATAK_TOKEN_FILE, or the token in NUNATAK_TOKEN).")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:NUNATAK_CA_FILE}",
      description =
          "PEM certificates to trust for HTTPS (default: NUNATAK_CA_FILE, or those of the JDK).")
  private @Nullable Path caFile;

  @Option(
      names = "--stall-timeout",
      paramLabel = "DURATION",
      defaultValue = "${env:NUNATAK_STALL_TIMEOUT}",
      converter = Units.DurationConverter.class,
      description =
          "Fails once the node has neither sent anything nor confirmed the request for this long (default: NUNATAK_STALL_TIMEOUT, or 30s).")
  private @Nullable Duration stallTimeout;

  NodeClient createClient() throws IOException {
    return createClient(endpoint, null);
  }

  /** Returns a client of another cluster, by default with the same token. */
  NodeClient createClient(String url, @Nullable Path otherTokenFile) throws IOException {
    NodeClient client =
        NodeClient.create(
            url,
            otherTokenFile == null ? findToken() : AccessToken.readFile(otherTokenFile),
            caFile);
    return stallTimeout == null ? client : client.withStallTimeout(stallTimeout);
  }

  private @Nullable AccessToken findToken() throws IOException {
    if (tokenFile != null) {
      return AccessToken.readFile(tokenFile);
    }
    String value = System.getenv("NUNATAK_TOKEN");
    return value == null ? null : AccessToken.createConstant(value);
  }
}
