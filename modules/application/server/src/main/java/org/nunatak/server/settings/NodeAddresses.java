package org.nunatak.server.settings;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.nunatak.rpc.Peer;

/**
 * The addresses that follow from a node's settings.
 *
 * @param seeds the internal addresses to join through
 * @param isStandalone whether the node listens on loopback and has no join list
 */
public record NodeAddresses(
    String advertisedHost, String httpUrl, List<Peer> seeds, boolean isStandalone) {
  private static final int DEFAULT_PORT = 7070;

  public static NodeAddresses resolveAddresses(ServerSettings settings) throws IOException {
    InetAddress bindAddress = InetAddress.getByName(settings.shared.host);
    List<HostAndPort> entries =
        settings.joinAddresses.stream()
            .map(address -> HostAndPort.fromString(address).withDefaultPort(DEFAULT_PORT))
            .toList();
    HostAndPort ownEntry = null;
    for (HostAndPort entry : entries) {
      if (ownEntry == null && isOwnEntry(entry, settings, bindAddress)) {
        ownEntry = entry;
      }
    }
    String advertisedHost = settings.shared.advertisedHost;
    if (advertisedHost == null) {
      advertisedHost =
          !bindAddress.isAnyLocalAddress()
              ? settings.shared.host
              : ownEntry != null ? ownEntry.getHost() : InetAddress.getLocalHost().getHostName();
    }

    // This node's own entry shows which kind of port the list has. Without one, both kinds are
    // tried: a node has only one internal port, and it is not any node's HTTP port.
    List<Integer> portOffsets =
        ownEntry == null
            ? List.of(0, ServerSettings.INTERNAL_PORT_OFFSET)
            : List.of(settings.getInternalPort() - ownEntry.getPort());
    List<Peer> seeds = new ArrayList<>();
    for (HostAndPort entry : entries) {
      for (int portOffset : portOffsets) {
        String host = entry.equals(ownEntry) ? advertisedHost : entry.getHost();
        if (entry.getPort() + portOffset <= 65535) {
          seeds.add(new Peer(Peer.ANY_NODE, host, entry.getPort() + portOffset));
        }
      }
    }
    String scheme = settings.shared.usesHttps() ? "https://" : "http://";
    return new NodeAddresses(
        advertisedHost,
        scheme + HostAndPort.fromParts(advertisedHost, settings.port),
        seeds,
        entries.isEmpty() && bindAddress.isLoopbackAddress());
  }

  private static boolean isOwnEntry(
      HostAndPort entry, ServerSettings settings, InetAddress bindAddress) throws SocketException {
    if (entry.getPort() != settings.port && entry.getPort() != settings.getInternalPort()) {
      return false;
    }
    if (entry.getHost().equals(settings.shared.advertisedHost)) {
      return true;
    }
    try {
      InetAddress address = InetAddress.getByName(entry.getHost());
      return bindAddress.isAnyLocalAddress()
          ? address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null
          : address.equals(bindAddress);
    } catch (UnknownHostException e) {
      return false;
    }
  }
}
