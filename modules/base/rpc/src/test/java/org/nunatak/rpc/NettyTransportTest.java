package org.nunatak.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.StoreException.Code;
import org.nunatak.runtime.memory.NodeMemory;

class NettyTransportTest {
  private static final String HOST = "127.0.0.1";
  private static final long CLUSTER_ID = 7;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final RpcMethod<byte[], byte[]> ECHO =
      RpcMethod.of("echo", byte[].class, byte[].class);
  private static final RpcMethod<byte[], byte[]> BULK_ECHO =
      RpcMethod.ofBulk("bulkEcho", byte[].class, byte[].class);
  private static final RpcMethod<String, Empty> NOTIFY =
      RpcMethod.of("notify", String.class, Empty.class);

  private final List<NettyTransport> transports = new ArrayList<>();
  private final NettyTransport client =
      startTransport(1, NettyTransport.Options.of(HOST, 0).withMemory(new NodeMemory(256 << 20)));
  private final NettyTransport server = startTransport(2, NettyTransport.Options.of(HOST, 0));
  private final Peer serverPeer = new Peer(2, HOST, server.getPort());

  @AfterEach
  void closeTransports() {
    transports.forEach(NettyTransport::close);
  }

  @Test
  void matchesConcurrentResponsesOfAllSizesToTheirCalls() {
    assertConcurrentEchoes(client, serverPeer);
  }

  private static void assertConcurrentEchoes(Transport client, Peer serverPeer) {
    IntStream.range(0, 4000)
        .parallel()
        .forEach(seed -> {
          Random random = new Random(seed);
          byte[] payload = new byte[random.nextInt(seed % 100 == 0 ? 3_000_000 : 300)];
          random.nextBytes(payload);
          RpcMethod<byte[], byte[]> method =
              List.of(BULK_ECHO, ECHO, BULK_ECHO.withLongTerms()).get(seed % 3);
          byte[] response = client.call(serverPeer, method, payload, TIMEOUT).join();
          assertThat(Arrays.equals(response, payload)).as("seed %d", seed).isTrue();
        });
  }

  @Test
  void runsControlCallsTimersAndFailuresOnOneThread() throws Exception {
    RpcMethod<Long, Long> method = RpcMethod.ofControl("control", Long.class, Long.class);
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    EventLoop loop = server.createControlLoop(failure::complete);
    long loopThreadId =
        CompletableFuture.supplyAsync(() -> Thread.currentThread().threadId(), loop)
            .get(30, TimeUnit.SECONDS);
    server.register(
        method,
        Runnable::run,
        request -> CompletableFuture.completedFuture(Thread.currentThread().threadId()));
    assertThat(client.call(serverPeer, method, 0L, TIMEOUT).join()).isEqualTo(loopThreadId);
    loop.schedule(Duration.ofDays(1), () -> {});
    loop.schedule(
        Duration.ofMillis(5),
        () -> {
          throw new IllegalStateException("thread " + Thread.currentThread().threadId());
        });
    assertThat(failure.get(30, TimeUnit.SECONDS)).hasMessage("thread " + loopThreadId);
  }

  @Test
  @SuppressWarnings("ThreadPriorityCheck") // The priority selects the path under test.
  void sendsForALowPriorityThread() throws Exception {
    client.call(serverPeer, ECHO, new byte[0], TIMEOUT).join();
    CompletableFuture<String> received = registerSilentHandler(server);
    Thread.ofPlatform()
        .priority(Thread.MIN_PRIORITY)
        .start(() -> client.send(serverPeer, NOTIFY, "low"));
    assertThat(received.get(30, TimeUnit.SECONDS)).isEqualTo("low");
  }

  @Test
  void answersALongReadWhileTheBulkThreadIsBlocked() throws Exception {
    RpcMethod<Long, Empty> transfer = RpcMethod.ofBulk("transfer", Long.class, Empty.class);
    RpcMethod<Long, Long> read = RpcMethod.ofLongRead("read", Long.class, Long.class);
    CompletableFuture<Empty> blocked = new CompletableFuture<>();
    CompletableFuture<Empty> released = new CompletableFuture<>();
    server.register(
        transfer,
        Runnable::run,
        _ -> {
          blocked.complete(Empty.INSTANCE);
          return CompletableFuture.completedFuture(released.join());
        });
    server.register(read, Runnable::run, CompletableFuture::completedFuture);
    client.send(serverPeer, transfer, 0L);
    try {
      blocked.get(30, TimeUnit.SECONDS);
      assertThat(client.call(serverPeer, read, 7L, TIMEOUT).join()).isEqualTo(7L);
    } finally {
      released.complete(Empty.INSTANCE);
    }
  }

  @Test
  void deliversOneWayMessages() throws Exception {
    CompletableFuture<String> received = registerSilentHandler(server);
    client.send(serverPeer, NOTIFY, "naïve");
    assertThat(received.get(30, TimeUnit.SECONDS)).isEqualTo("naïve");
  }

  @Test
  void answersControlMessagesOnTheConnectionOfTheLowerNodeId() throws Exception {
    RpcMethod<String, Empty> method = RpcMethod.ofControl("control", String.class, Empty.class);
    CompletableFuture<String> answer = new CompletableFuture<>();
    client.register(
        method,
        Runnable::run,
        text -> {
          answer.complete(text);
          return new CompletableFuture<>();
        });
    server.register(
        method,
        Runnable::run,
        text -> {
          // The port is the server's own, so only the client's connection leads to the client.
          server.send(new Peer(1, HOST, server.getPort()), method, text + " answered");
          return new CompletableFuture<>();
        });

    client.send(serverPeer, method, "sent");

    assertThat(answer.get(30, TimeUnit.SECONDS)).isEqualTo("sent answered");
  }

  @Test
  void passesLocalMessagesByReference() {
    byte[] payload = {1};
    assertThat(server.call(serverPeer, ECHO, payload, TIMEOUT).join()).isSameAs(payload);
  }

  @Test
  void returnsTheFailureOfTheHandler() {
    server.register(
        NOTIFY,
        Runnable::run,
        request -> {
          throw new StoreException(Code.CONFLICT, request);
        });
    StoreException failure = awaitFailure(client.call(serverPeer, NOTIFY, "reason", TIMEOUT));
    assertThat(failure.getCode()).isEqualTo(Code.CONFLICT);
    assertThat(failure).hasMessage("reason");
  }

  @Test
  void refusesAnotherNodeClusterOrMethodButAcceptsDiscovery() {
    Peer anyNode = new Peer(Peer.ANY_NODE, HOST, server.getPort());
    assertFailure(
        client.call(new Peer(3, HOST, server.getPort()), ECHO, new byte[0], TIMEOUT),
        Code.WRONG_NODE);
    assertFailure(client.call(serverPeer, NOTIFY, "", TIMEOUT), Code.WRONG_NODE);
    client.setIdentity(CLUSTER_ID + 1, 1);
    assertFailure(client.call(serverPeer, ECHO, new byte[0], TIMEOUT), Code.WRONG_NODE);
    assertThat(client.call(anyNode, ECHO, new byte[] {5}, TIMEOUT).join()).containsExactly(5);
  }

  @Test
  void timesOutRemoteAndLocalCalls() {
    registerSilentHandler(server);
    CompletableFuture<Empty> longCall = client.call(serverPeer, NOTIFY, "", Duration.ofDays(1));
    assertFailure(client.call(serverPeer, NOTIFY, "", Duration.ofMillis(20)), Code.TIMEOUT);
    assertFailure(server.call(serverPeer, NOTIFY, "", Duration.ofMillis(20)), Code.TIMEOUT);
    assertThat(longCall).isNotDone();
  }

  @Test
  void failsPendingCallsWhenThePeerStopsAndReconnectsAfterItsRestart() throws Exception {
    CompletableFuture<String> received = registerSilentHandler(server);
    CompletableFuture<Empty> pending = client.call(serverPeer, NOTIFY, "", Duration.ofDays(1));
    received.get(30, TimeUnit.SECONDS);
    server.close();
    assertFailure(pending, Code.TIMEOUT);
    assertFailure(client.call(serverPeer, ECHO, new byte[0], TIMEOUT), Code.WRONG_NODE);
    Thread.sleep(50);
    assertFailure(client.call(serverPeer, ECHO, new byte[0], TIMEOUT), Code.WRONG_NODE);
    Thread.sleep(50);
    startTransport(2, NettyTransport.Options.of(HOST, serverPeer.port()));
    assertThat(client.call(serverPeer, ECHO, new byte[] {1}, TIMEOUT).join()).containsExactly(1);
  }

  @Test
  void failsCallsAfterItsOwnClose() {
    client.close();
    assertFailure(client.call(serverPeer, ECHO, new byte[0], TIMEOUT), Code.WRONG_NODE);
  }

  @Test
  void refusesRequestsToAStalledPeerAndStillServesOthers() throws IOException {
    try (ServerSocket stalled = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Peer stalledPeer = new Peer(9, HOST, stalled.getLocalPort());
      for (int count = 0; count < 100; count++) {
        client.send(stalledPeer, BULK_ECHO, new byte[1 << 20]);
      }
      StoreException failure =
          awaitFailure(client.call(stalledPeer, BULK_ECHO, new byte[1], TIMEOUT));
      assertThat(failure.getCode()).isEqualTo(Code.WRONG_NODE);
      assertThat(failure).hasMessageContaining("queue is full");
      assertThat(client.call(serverPeer, BULK_ECHO, new byte[1 << 22], TIMEOUT).join())
          .hasSize(1 << 22);
    }
  }

  @Test
  void failsCallsToAPeerThatNeverAnswersButNotThoseToASlowHandler() throws IOException {
    registerSilentHandler(server);
    CompletableFuture<Empty> slowCall = client.call(serverPeer, NOTIFY, "", Duration.ofDays(1));
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Peer silentPeer = new Peer(9, HOST, silent.getLocalPort());
      CompletableFuture<byte[]> call =
          client.call(silentPeer, ECHO, new byte[1], Duration.ofDays(1));
      try (Socket socket = silent.accept()) {
        new Preamble(new ClusterVersion(ProgramVersion.CURRENT)).receive(socket);
        assertThat(awaitFailure(call)).hasMessageContaining("does not answer");
      }
    }
    assertFailure(client.call(serverPeer, NOTIFY, "", Duration.ofMillis(300)), Code.TIMEOUT);
    assertThat(slowCall).isNotDone();
  }

  @Test
  void closesAConnectionThatSpeaksAnotherProtocol() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write("GET ".getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void namesAnAddressThatIsInUse() {
    assertThatThrownBy(() -> new NettyTransport(NettyTransport.Options.of(HOST, server.getPort())))
        .hasMessageContaining("cannot listen on " + HOST + ":" + server.getPort());
  }

  @Test
  void servesOnlyPeersWithATrustedCertificate() throws Exception {
    TestAuthority authority = new TestAuthority("cluster");
    NettyTransport.Options options = NettyTransport.Options.of(HOST, 0);
    Peer tlsPeer =
        new Peer(
            3,
            HOST,
            startTransport(3, options.withTls(authority.issueCertificate(authority))).getPort());
    NettyTransport trusted =
        startTransport(4, options.withTls(authority.issueCertificate(authority)));
    NettyTransport untrusted =
        startTransport(5, options.withTls(new TestAuthority("other").issueCertificate(authority)));
    assertConcurrentEchoes(trusted, tlsPeer);
    assertThat(awaitFailure(untrusted.call(tlsPeer, ECHO, new byte[1], TIMEOUT)).getCode())
        .isIn(Code.WRONG_NODE, Code.TIMEOUT);
    assertFailure(client.call(tlsPeer, ECHO, new byte[1], TIMEOUT), Code.TIMEOUT);
  }

  @Test
  void closesUnfinishedHandshakesToAdmitAPeer() throws Exception {
    TestAuthority authority = new TestAuthority("cluster");
    NettyTransport.Options options =
        NettyTransport.Options.of(HOST, 0).withTls(authority.issueCertificate(authority));
    Peer tlsPeer = new Peer(3, HOST, startTransport(3, options).getPort());
    NettyTransport earlierPeer = startTransport(4, options);
    earlierPeer.call(tlsPeer, ECHO, new byte[1], TIMEOUT).join();
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < 300; index++) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), tlsPeer.port()));
        new Preamble(new ClusterVersion(ProgramVersion.CURRENT))
            .send(sockets.getLast(), TrafficClass.INTERACTIVE);
      }

      // The handshake timeout would close the connection after 10 s.
      sockets.getFirst().setSoTimeout(3000);
      sockets.getFirst().getInputStream().readAllBytes();
      assertThat(earlierPeer.call(tlsPeer, ECHO, new byte[1], TIMEOUT).join()).hasSize(1);
      assertThat(startTransport(5, options).call(tlsPeer, ECHO, new byte[1], TIMEOUT).join())
          .hasSize(1);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private NettyTransport startTransport(long nodeId, NettyTransport.Options options) {
    NettyTransport transport = new NettyTransport(options);
    transports.add(transport);
    transport.setIdentity(CLUSTER_ID, nodeId);
    transport.register(ECHO, Runnable::run, CompletableFuture::completedFuture);
    transport.register(BULK_ECHO, Runnable::run, CompletableFuture::completedFuture);
    return transport;
  }

  private static CompletableFuture<String> registerSilentHandler(Transport transport) {
    CompletableFuture<String> received = new CompletableFuture<>();
    transport.register(
        NOTIFY,
        Runnable::run,
        request -> {
          received.complete(request);
          return new CompletableFuture<>();
        });
    return received;
  }

  private static void assertFailure(CompletableFuture<?> call, Code expectedCode) {
    assertThat(awaitFailure(call).getCode()).isEqualTo(expectedCode);
  }

  private static StoreException awaitFailure(CompletableFuture<?> call) {
    Throwable failure =
        call.handle((response, cause) -> cause).orTimeout(20, TimeUnit.SECONDS).join();
    assertThat(failure).isInstanceOf(StoreException.class);
    return (StoreException) failure;
  }
}
