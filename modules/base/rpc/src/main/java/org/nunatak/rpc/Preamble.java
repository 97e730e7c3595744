package org.nunatak.rpc;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;

/**
 * The first 4 bytes that each end of a connection sends: a magic number (2 bytes), the protocol
 * version and the traffic class. The accepting end answers, so that both ends can name a mismatch.
 */
final class Preamble {
  /** Raise it with each release that changes a message between nodes. */
  static final int PROTOCOL_VERSION = 4;

  private static final int MAGIC = 0x4E75;
  private static final int TIMEOUT_MILLIS = 5000;
  private static final String REMEDY =
      "all nodes of a cluster must run the same release; stop them all to upgrade";

  private Preamble() {}

  /** Exchanges preambles as the opening end. Throws {@link ProtocolException} on a mismatch. */
  static void send(Socket socket, TrafficClass trafficClass) throws IOException {
    writePreamble(socket, trafficClass.ordinal());
    int preamble;
    try {
      preamble = readPreamble(socket);
    } catch (EOFException failure) {
      throw new ProtocolException(
          ("it closed the connection at once, as a node with protocol version 1 does; this node has"
                  + " version %d, and %s")
              .formatted(PROTOCOL_VERSION, REMEDY));
    }
    checkVersion(preamble);
  }

  /** Exchanges preambles as the accepting end. Throws {@link ProtocolException} on a mismatch. */
  static TrafficClass receive(Socket socket) throws IOException {
    int preamble = readPreamble(socket);
    int trafficClassIndex = preamble & 0xFF;
    writePreamble(socket, trafficClassIndex);
    checkVersion(preamble);
    if (trafficClassIndex >= TrafficClass.values().length) {
      throw new ProtocolException("it asks for the unknown traffic class " + trafficClassIndex);
    }
    return TrafficClass.values()[trafficClassIndex];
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

  private static void writePreamble(Socket socket, int trafficClassIndex) throws IOException {
    int preamble = MAGIC << 16 | PROTOCOL_VERSION << 8 | trafficClassIndex;
    socket.getOutputStream().write(ByteBuffer.allocate(Integer.BYTES).putInt(preamble).array());
  }

  private static void checkVersion(int preamble) throws ProtocolException {
    int version = preamble >>> 8 & 0xFF;
    if (version != PROTOCOL_VERSION) {
      throw new ProtocolException(
          "it has protocol version %d and this node has version %d; %s"
              .formatted(version, PROTOCOL_VERSION, REMEDY));
    }
  }
}
