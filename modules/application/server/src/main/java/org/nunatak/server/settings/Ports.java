package org.nunatak.server.settings;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Finds ports for the nodes of a local cluster. */
public final class Ports {
  /** Below the ephemeral range, where an outgoing connection could take a port at any time. */
  private static final int FIRST_CANDIDATE = 15_000;

  private static final int LAST_CANDIDATE = 30_000;
  private static final int ATTEMPT_LIMIT = 100;

  private Ports() {}

  /** Returns a base port from which {@code nodeCount} nodes can listen on loopback. */
  public static int findFreeBasePort(int nodeCount) throws IOException {
    for (int attempt = 1; ; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(FIRST_CANDIDATE, LAST_CANDIDATE);
      try {
        for (int index = 0; index < nodeCount; index++) {
          checkNodePortsFree("127.0.0.1", basePort + index);
        }
        return basePort;
      } catch (IOException e) {
        if (attempt == ATTEMPT_LIMIT) {
          throw e;
        }
      }
    }
  }

  /** Throws unless both ports of a node with the HTTP port {@code httpPort} are free. */
  public static void checkNodePortsFree(String host, int httpPort) throws IOException {
    for (int port : new int[] {httpPort, httpPort + ServerSettings.INTERNAL_PORT_OFFSET}) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.bind(new InetSocketAddress(host, port));
      } catch (IOException e) {
        throw new IOException(
            "cannot listen on %s:%d: %s".formatted(host, port, e.getMessage()), e);
      }
    }
  }
}
