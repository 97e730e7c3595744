package org.nunatak.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.ProgramVersion;

final class PreambleTest {
  private final ClusterVersion version = new ClusterVersion(new ProgramVersion("next", 4, 5));
  private final Preamble preamble = new Preamble(version);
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

    assertThatThrownBy(() -> preamble.receive(localSocket))
        .hasMessageContaining("it has protocol version 1 and this node has version 5");
    assertThat(remoteSocket.getInputStream().readNBytes(5)).containsExactly(0x4E, 0x75, 5, 0, 4);
  }

  @Test
  void namesTheVersionOfALaterRelease() throws IOException {
    remoteSocket.getOutputStream().write(new byte[] {0x4E, 0x75, 9, 0, 8});

    assertThatThrownBy(() -> preamble.send(localSocket, TrafficClass.CONTROL))
        .hasMessageContaining("it uses cluster version 8, and this node supports at most 5");
  }

  @Test
  void acceptsThePreviousReleaseUntilTheUpgradeIsFinalized() throws IOException {
    byte[] previousPreamble = {0x4E, 0x75, 4, 0, 4};
    remoteSocket.getOutputStream().write(previousPreamble);
    assertThat(preamble.receive(localSocket).trafficClass()).isEqualTo(TrafficClass.values()[0]);

    version.confirmVersion(5);
    remoteSocket.getOutputStream().write(previousPreamble);
    assertThatThrownBy(() -> preamble.receive(localSocket))
        .hasMessageContaining("it supports at most cluster version 4, and this node uses 5");
  }

  @ParameterizedTest
  @CsvSource({"0, true", "4, false", "5, true"})
  void refusesAPeerWithAnUnsupportedVersionWhileTheDirectoryHasThatVersion(
      int confirmedVersion, boolean isAccepted) throws IOException {
    ClusterVersion laterVersion = new ClusterVersion(new ProgramVersion("later", 5, 6));
    laterVersion.confirmVersion(confirmedVersion);
    remoteSocket.getOutputStream().write(new byte[] {0x4E, 0x75, 5, 0, 4});

    Throwable failure = catchThrowable(() -> new Preamble(laterVersion).receive(localSocket));

    if (isAccepted) {
      assertThat(failure).isNull();
    } else {
      assertThat(failure).hasMessageContaining("stop all nodes");
    }
  }

  @Test
  void namesTheFirstVersionWhichSendsNoAnswer() throws IOException {
    remoteSocket.shutdownOutput();

    assertThatThrownBy(() -> preamble.send(localSocket, TrafficClass.CONTROL))
        .isNotInstanceOf(ProtocolException.class)
        .hasMessageContaining("protocol version 1");
  }

  @Test
  void refusesAnHttpClient() throws IOException {
    remoteSocket.getOutputStream().write("GET / HTTP/1.1".getBytes(StandardCharsets.US_ASCII));

    assertThatThrownBy(() -> preamble.receive(localSocket))
        .hasMessageContaining("HTTP port plus 1000");
  }
}
