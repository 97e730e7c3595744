package org.nunatak.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.net.URI;
import java.util.List;

/**
 * The allow-list of SERVICE and LOAD. An entry without a port allows only the default port of each
 * scheme.
 */
public record RemoteHostPolicy(List<HostAndPort> allowedHosts) {
  public static RemoteHostPolicy parseEntries(List<String> entries) {
    for (String entry : entries) {
      checkArgument(
          entry.matches("([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?"),
          "allowed-remote-hosts has '%s', expected HOST or HOST:PORT",
          entry);
    }
    return new RemoteHostPolicy(entries.stream().map(HostAndPort::fromString).toList());
  }

  public boolean isAllowed(URI uri) {
    boolean secure = "https".equalsIgnoreCase(uri.getScheme());
    if (uri.getHost() == null || !(secure || "http".equalsIgnoreCase(uri.getScheme()))) {
      return false;
    }
    String host = HostAndPort.fromString(uri.getHost()).getHost();
    int defaultPort = secure ? 443 : 80;
    int port = uri.getPort() < 0 ? defaultPort : uri.getPort();
    return allowedHosts.stream()
        .anyMatch(entry ->
            entry.getHost().equalsIgnoreCase(host) && entry.getPortOrDefault(defaultPort) == port);
  }
}
