import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Measures what a packet, a TCP acknowledgement, a TLS record and a thread wakeup cost on a set of
 * machines. Each request makes eight one-way hops and ends where it began.
 *
 * <p>Run on all hosts at once, with the jars of {@code dist/lib} on the class path: {@code
 * MessageCosts.java INDEX HOST,HOST,... START_EPOCH_SECONDS PHASE_SECONDS PHASE...}. A phase is a
 * list such as {@code rate=250,handoffs=2}; see {@link Phase}. It prints one line per phase.
 * Processes with different values of the property {@code port} compare phases in the same seconds.
 */
public final class MessageCosts {
  private static final int PORT = Integer.getInteger("port", 9910);
  private static final int MESSAGE_BYTES = 400;
  private static final int HOP_COUNT = 8;

  /**
   * @param rate requests per second and host
   * @param udp datagrams in place of TCP
   * @param chain hops go from peer to peer, in place of four calls
   * @param shared one connection per pair of hosts, in place of one per caller
   * @param handoffs threads that each received message passes through
   * @param tls none, JDK or OPENSSL: encrypts and decrypts a record per message
   * @param pollMicros how long the receiving thread polls before it sleeps
   * @param cores the cores of the message threads, as a list for taskset
   * @param busyCores the cores that a process at the lowest priority keeps busy, or none
   */
  private record Phase(
      int rate,
      boolean udp,
      boolean chain,
      boolean shared,
      int handoffs,
      String tls,
      int pollMicros,
      String cores,
      String busyCores) {
    static Phase parse(String text) {
      Map<String, String> values = new HashMap<>();
      for (String setting : text.split(",", -1)) {
        String[] parts = setting.split("=", 2);
        values.put(parts[0], parts.length == 1 ? "" : parts[1]);
      }
      return new Phase(
          Integer.parseInt(values.getOrDefault("rate", "250")),
          values.containsKey("udp"),
          values.containsKey("chain"),
          values.containsKey("shared"),
          Integer.parseInt(values.getOrDefault("handoffs", "0")),
          values.getOrDefault("tls", "none"),
          Integer.parseInt(values.getOrDefault("poll", "0")),
          values.getOrDefault("cores", "0-" + (CORE_COUNT - 1)),
          values.getOrDefault("busy", "none"));
    }
  }

  private record Message(long startNanos, int origin, int sender, int hop) {}

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  private final int index;
  private final List<InetSocketAddress> addresses;
  private final SocketChannel[] openedSockets;
  private final SocketChannel[] acceptedSockets;
  private final Selector selector = Selector.open();
  private final DatagramChannel datagrams = DatagramChannel.open();
  private final List<ExecutorService> handoffThreads = new ArrayList<>();
  private final Map<String, TlsPair> tlsPairs =
      Map.of("JDK", new TlsPair(SslProvider.JDK), "OPENSSL", new TlsPair(SslProvider.OPENSSL));
  private final ThreadLocal<ByteBuffer> sendBuffers =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(MESSAGE_BYTES));
  private final Recorder latencyMicros = new Recorder(3);
  private volatile Phase phase = Phase.parse("rate=1000");

  private MessageCosts(int index, List<String> hosts) throws Exception {
    this.index = index;
    addresses = hosts.stream().map(host -> new InetSocketAddress(host, PORT)).toList();
    openedSockets = new SocketChannel[hosts.size()];
    acceptedSockets = new SocketChannel[hosts.size()];
    for (int i = 0; i < 4; i++) {
      handoffThreads.add(Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory()));
    }
    datagrams.bind(addresses.get(index)).configureBlocking(false);
    datagrams.register(selector, SelectionKey.OP_READ, ByteBuffer.allocateDirect(MESSAGE_BYTES));
    ServerSocketChannel listener = ServerSocketChannel.open().bind(addresses.get(index), 1024);
    for (int peer = 0; peer < hosts.size(); peer++) {
      openedSockets[peer] = connectWithRetry(addresses.get(peer));
      openedSockets[peer].write(ByteBuffer.allocate(Integer.BYTES).putInt(0, index));
      registerSocket(openedSockets[peer]);
    }
    for (int i = 0; i < hosts.size(); i++) {
      SocketChannel socket = listener.accept();
      byte[] peer = socket.socket().getInputStream().readNBytes(Integer.BYTES);
      acceptedSockets[ByteBuffer.wrap(peer).getInt()] = socket;
      registerSocket(socket);
    }
  }

  public static void main(String[] arguments) throws Exception {
    MessageCosts costs =
        new MessageCosts(Integer.parseInt(arguments[0]), List.of(arguments[1].split(",", -1)));
    Thread.ofPlatform().daemon().start(costs::receiveMessages);
    Thread.ofPlatform().daemon().start(costs::startRequests);
    long startMillis = 1000 * Long.parseLong(arguments[2]);
    long phaseMillis = 1000 * Long.parseLong(arguments[3]);
    for (int i = 4; i < arguments.length; i++, startMillis += phaseMillis) {
      costs.runPhase(arguments[i], startMillis, startMillis + phaseMillis);
    }
  }

  private void runPhase(String text, long startMillis, long endMillis) throws Exception {
    Thread.sleep(Math.max(0, startMillis - System.currentTimeMillis()));
    phase = Phase.parse(text);
    new ProcessBuilder("taskset", "-apc", phase.cores(), "" + ProcessHandle.current().pid())
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
    List<Process> busyProcesses = new ArrayList<>();
    if (!phase.busyCores().equals("none")) {
      String[] bounds = phase.busyCores().split("-", 2);
      for (int core = Integer.parseInt(bounds[0]); core <= Integer.parseInt(bounds[1]); core++) {
        busyProcesses.add(
            new ProcessBuilder("taskset", "-c", "" + core, "chrt", "-i", "0", "md5sum", "/dev/zero")
                .start());
      }
    }
    Thread.sleep(Math.max(0, startMillis + 700 - System.currentTimeMillis()));
    latencyMicros.reset();
    long firstNanos = System.nanoTime();
    long[] first = readCounters();
    Thread.sleep(Math.max(0, endMillis - 200 - System.currentTimeMillis()));
    long[] last = readCounters();
    double seconds = (System.nanoTime() - firstNanos) / 1e9;
    Histogram latencies = latencyMicros.getIntervalHistogram();
    busyProcesses.forEach(Process::destroyForcibly);
    System.out.printf(
        "%s host=%d requests_per_s=%.0f p50_ms=%.2f p90_ms=%.2f p99_ms=%.2f busy_cores=%.3f"
            + " withheld_cores=%.3f process_cores=%.3f switches_per_s=%.0f segments_per_s=%.0f%n",
        text,
        index,
        latencies.getTotalCount() / seconds,
        latencies.getValueAtPercentile(50) / 1e3,
        latencies.getValueAtPercentile(90) / 1e3,
        latencies.getValueAtPercentile(99) / 1e3,
        (last[0] - first[0]) / seconds / 100,
        (last[1] - first[1]) / seconds / 100,
        (last[2] - first[2]) / seconds / 1e9,
        (last[3] - first[3]) / seconds,
        (last[4] - first[4]) / seconds);
  }

  /** Returns busy and withheld ticks, this process's nanoseconds, context switches and segments. */
  private static long[] readCounters() throws IOException {
    long[] ticks = readNumbers("/proc/stat", "cpu ");
    return new long[] {
      ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6],
      ticks[7],
      ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
      readNumbers("/proc/stat", "ctxt ")[0],
      readNumbers("/proc/net/snmp", "Tcp: 1")[10]
    };
  }

  private static long[] readNumbers(String file, String prefix) throws IOException {
    String line =
        Files.readAllLines(Path.of(file)).stream()
            .filter(candidate -> candidate.startsWith(prefix))
            .findFirst()
            .orElseThrow();
    return Arrays.stream(line.split(" +")).skip(1).mapToLong(Long::parseLong).toArray();
  }

  private void startRequests() {
    for (long nextNanos = System.nanoTime(); ; ) {
      nextNanos += (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / phase.rate());
      LockSupport.parkNanos(nextNanos - System.nanoTime());
      sendNextHop(new Message(System.nanoTime(), index, index, 0));
    }
  }

  private void receiveMessages() {
    try {
      for (long lastMessageNanos = 0; ; ) {
        boolean isPolling = System.nanoTime() - lastMessageNanos < 1000L * phase.pollMicros();
        if ((isPolling ? selector.selectNow(this::readKey) : selector.select(this::readKey)) > 0) {
          lastMessageNanos = System.nanoTime();
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void readKey(SelectionKey key) {
    ByteBuffer buffer = (ByteBuffer) key.attachment();
    try {
      if (key.channel() instanceof SocketChannel socket) {
        if (socket.read(buffer) < 0) {
          key.cancel();
        }
      } else {
        datagrams.receive(buffer);
      }
    } catch (IOException peerEnded) {
      key.cancel();
    }
    buffer.flip();
    while (buffer.remaining() >= MESSAGE_BYTES) {
      int endPosition = buffer.position() + MESSAGE_BYTES;
      Message message =
          new Message(buffer.getLong(), buffer.getInt(), buffer.getInt(), buffer.getInt());
      buffer.position(endPosition);
      TlsPair tls = tlsPairs.get(phase.tls());
      if (tls != null) {
        tls.transferRecord();
      }
      handOff(message, phase.handoffs());
    }
    buffer.compact();
  }

  private void handOff(Message message, int remainingCount) {
    if (remainingCount > 0) {
      handoffThreads.get(remainingCount - 1).execute(() -> handOff(message, remainingCount - 1));
    } else if (message.hop() == HOP_COUNT) {
      latencyMicros.recordValue((System.nanoTime() - message.startNanos()) / 1000);
    } else {
      sendNextHop(message);
    }
  }

  private void sendNextHop(Message message) {
    Phase current = phase;
    boolean isReply = !current.chain() && message.hop() % 2 == 1;
    int target = message.origin();
    if (!isReply && message.hop() < HOP_COUNT - 1) {
      do {
        target = ThreadLocalRandom.current().nextInt(addresses.size());
      } while (target == index || target == message.origin());
    }
    ByteBuffer buffer = sendBuffers.get().clear();
    buffer.putLong(message.startNanos()).putInt(message.origin()).putInt(index);
    buffer.putInt(message.hop() + 1).clear();
    boolean usesAccepted = current.shared() ? target < index : isReply;
    SocketChannel socket = (usesAccepted ? acceptedSockets : openedSockets)[target];
    try {
      if (current.udp()) {
        datagrams.send(buffer, addresses.get(target));
        return;
      }
      synchronized (socket) {
        while (buffer.hasRemaining()) {
          socket.write(buffer);
        }
      }
    } catch (IOException peerEnded) {
      // The peer has finished its last phase.
    }
  }

  private void registerSocket(SocketChannel socket) throws IOException {
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    socket.register(selector, SelectionKey.OP_READ, ByteBuffer.allocateDirect(1 << 14));
  }

  private static SocketChannel connectWithRetry(InetSocketAddress address) throws Exception {
    for (int attempt = 0; ; attempt++) {
      try {
        return SocketChannel.open(address);
      } catch (IOException notListening) {
        if (attempt == 300) {
          throw notListening;
        }
        Thread.sleep(100);
      }
    }
  }

  /** Both ends of a TLS session, in this process. */
  private static final class TlsPair {
    private final EmbeddedChannel client;
    private final EmbeddedChannel server;

    @SuppressWarnings("deprecation") // The replacement is in a library that only tests have.
    TlsPair(SslProvider provider) throws Exception {
      SelfSignedCertificate certificate = new SelfSignedCertificate();
      server =
          createChannel(
              SslContextBuilder.forServer(certificate.key(), certificate.cert()), provider);
      client =
          createChannel(
              SslContextBuilder.forClient()
                  .trustManager(certificate.cert())
                  .endpointIdentificationAlgorithm(null),
              provider);
      for (int i = 0; i < 10; i++) {
        transferBytes(client, server);
        transferBytes(server, client);
      }
      for (int i = 0; i < 50_000; i++) {
        transferRecord();
      }
    }

    void transferRecord() {
      client.writeOutbound(client.alloc().directBuffer(MESSAGE_BYTES).writeZero(MESSAGE_BYTES));
      transferBytes(client, server);
      server.<ByteBuf>readInbound().release();
    }

    private static EmbeddedChannel createChannel(SslContextBuilder builder, SslProvider provider)
        throws IOException {
      return new EmbeddedChannel(
          builder.sslProvider(provider).build().newHandler(ByteBufAllocator.DEFAULT));
    }

    private static void transferBytes(EmbeddedChannel sender, EmbeddedChannel receiver) {
      for (ByteBuf bytes; (bytes = sender.readOutbound()) != null; ) {
        receiver.writeInbound(bytes);
      }
    }
  }
}
