package org.nunatak.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PreambleTest {
  private Socket localSocket;
  private Socket remoteSocket;

  @BeforeEach
  void connectSockets() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      localSocket = new Socket(listener.getInetAddress(), listener.getLocalPort());
      remoteSocket = listener.accept();
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    localSocket.close();
    remoteSocket.close();
  }

  @Test
  void refusesAnotherVersionAndAnswersWithItsOwn() throws IOException {
    remoteSocket.getOutputStream().write(new byte[] {0x4E, 0x75, 1, 0});

    assertThatThrownBy(() -> Preamble.receive(localSocket))
        .hasMessageContaining("it has protocol version 1 and this node has version 4");
    assertThat(remoteSocket.getInputStream().readNBytes(4)).containsExactly(0x4E, 0x75, 4, 0);
  }

  @Test
  void namesTheVersionOfALaterRelease() throws IOException {
    remoteSocket.getOutputStream().write(new byte[] {0x4E, 0x75, 9, 0});

    assertThatThrownBy(() -> Preamble.send(localSocket, TrafficClass.CONTROL))
        .hasMessageContaining("it has protocol version 9");
  }

  @Test
  void namesTheFirstVersionWhichSendsNoAnswer() throws IOException {
    remoteSocket.shutdownOutput();

    assertThatThrownBy(() -> Preamble.send(localSocket, TrafficClass.CONTROL))
        .hasMessageContaining("protocol version 1");
  }

  @Test
  void refusesAnHttpClient() throws IOException {
    remoteSocket.getOutputStream().write("GET / HTTP/1.1".getBytes(StandardCharsets.US_ASCII));

    assertThatThrownBy(() -> Preamble.receive(localSocket))
        .hasMessageContaining("HTTP port plus 1000");
  }
}
