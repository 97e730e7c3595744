package org.nunatak.rpc;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.ProgramVersion;

/**
 * The first 5 bytes that each end of a connection sends: a magic number (2 bytes), the newest
 * cluster version that it supports, the traffic class, and its active cluster version. Each end
 * must support the other's active version. The accepting end answers, so that both ends can name a
 * mismatch. Releases before 0.4.0 send only the first 4 bytes.
 */
final class Preamble {
  private static final int MAGIC = 0x4E75;
  private static final int TIMEOUT_MILLIS = 5000;
  private static final String FULL_STOP_REMEDY =
      "an upgrade from a release before 0.5.0 must stop all nodes";

  /** {@code commonVersion} is the newest cluster version that both ends support. */
  record Agreement(TrafficClass trafficClass, int commonVersion) {}

  private final ClusterVersion version;

  Preamble(ClusterVersion version) {
    this.version = version;
  }

  /** Exchanges preambles as the opening end. Throws {@link ProtocolException} on a mismatch. */
  Agreement send(Socket socket, TrafficClass trafficClass) throws IOException {
    writePreamble(socket, trafficClass.ordinal());
    int preamble;
    try {
      preamble = readPreamble(socket);
    } catch (EOFException failure) {
      throw new EOFException(
          "it closed the connection at once, as a stopping node, a proxy for an absent node, or a node with protocol version 1 does");
    }
    return new Agreement(trafficClass, checkVersions(socket, preamble));
  }

  /** Exchanges preambles as the accepting end. Throws {@link ProtocolException} on a mismatch. */
  Agreement receive(Socket socket) throws IOException {
    int preamble = readPreamble(socket);
    int trafficClassIndex = preamble & 0xFF;
    writePreamble(socket, trafficClassIndex);
    int commonVersion = checkVersions(socket, preamble);
    if (trafficClassIndex >= TrafficClass.values().length) {
      throw new ProtocolException("it asks for the unknown traffic class " + trafficClassIndex);
    }
    return new Agreement(TrafficClass.values()[trafficClassIndex], commonVersion);
  }

  private static int readPreamble(Socket socket) throws IOException {
    socket.setSoTimeout(TIMEOUT_MILLIS);
    int preamble = new DataInputStream(socket.getInputStream()).readInt();
    if (preamble >>> 16 != MAGIC) {
      throw new ProtocolException(
          ("it does not use the protocol between nodes: expected magic number %04x, received %04x."
                  + " A node's internal port is its HTTP port plus 1000")
              .formatted(MAGIC, preamble >>> 16));
    }
    return preamble;
  }

  private void writePreamble(Socket socket, int trafficClassIndex) throws IOException {
    ByteBuffer preamble = ByteBuffer.allocate(Integer.BYTES + 1);
    preamble.putInt(MAGIC << 16 | getNewestVersion() << 8 | trafficClassIndex);
    socket.getOutputStream().write(preamble.put((byte) version.getActiveVersion()).array());
  }

  /**
   * Reads the last byte of {@code preamble} from {@code socket}, and returns the common version.
   */
  private int checkVersions(Socket socket, int preamble) throws IOException {
    int peerNewestVersion = preamble >>> 8 & 0xFF;
    if (peerNewestVersion < ProgramVersion.FIRST_CLUSTER_VERSION) {
      throw new ProtocolException(
          "it has protocol version %d and this node has version %d; %s"
              .formatted(peerNewestVersion, getNewestVersion(), FULL_STOP_REMEDY));
    }
    int peerActiveVersion = new DataInputStream(socket.getInputStream()).readUnsignedByte();
    if (peerActiveVersion > getNewestVersion()) {
      throw new ProtocolException(
          "it uses cluster version %d, and this node supports at most %d; upgrade this node"
              .formatted(peerActiveVersion, getNewestVersion()));
    }
    if (version.getActiveVersion() > peerNewestVersion) {
      throw new ProtocolException(
          "it supports at most cluster version %d, and this node uses %d; upgrade that node"
              .formatted(peerNewestVersion, version.getActiveVersion()));
    }
    // A peer that has yet to hear from its cluster also reports its oldest version.
    int oldestVersion = version.getProgram().oldestClusterVersion();
    int confirmedVersion = version.getConfirmedVersion();
    if (peerActiveVersion < oldestVersion
        && confirmedVersion != ClusterVersion.UNKNOWN
        && confirmedVersion < oldestVersion) {
      throw new ProtocolException(
          "it uses cluster version %d, and %s; stop all nodes before they start with this release"
              .formatted(peerActiveVersion, version.getProgram().describeSupport()));
    }
    return Math.min(peerNewestVersion, getNewestVersion());
  }

  private int getNewestVersion() {
    return version.getProgram().newestClusterVersion();
  }
}
