package org.nunatak.cli;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import org.nunatak.protocol.Attribution;
import org.nunatak.server.http.HttpExchange;
import picocli.CommandLine.Option;

/** The option of every command that commits statements; a picocli mixin. */
final class MessageOption {
  @Option(
      names = {"-m", "--message"},
      paramLabel = "TEXT",
      description = "Says why the commit is made. The commits and changes commands show it.")
  private String message = "";

  /** Returns the message, or an empty string. Refuses one that no cluster stores. */
  String getMessage() {
    Attribution.checkMessage(message, Integer.MAX_VALUE);
    return message;
  }

  NodeClient.Request addHeader(NodeClient.Request request) {
    return message.isEmpty()
        ? request
        : request.setHeader(
            HttpExchange.MESSAGE_HEADER,
            URLEncoder.encode(getMessage(), StandardCharsets.UTF_8).replace("+", "%20"));
  }
}
