import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import jdk.net.ExtendedSocketOptions;

/**
 * Measures how bulk transfers delay small calls between separate machines. All
 * machines switch between the variants in the same seconds, and the first prints the result.
 *
 * <p>Run on each machine: {@code java BulkInterference.java INDEX PORT REPETITIONS HOST...}
 */
public final class BulkInterference {
  private static final long SLICE_MILLIS = 1500;
  private static final long SETTLING_MILLIS = 300;
  private static final int PROBE_BYTES = 400;
  private static final int PROBES_PER_SECOND = 300;
  private static final int CHUNK_BYTES = 59_000;
  private static final int BURST_BYTES = 4_000_000;
  private static final int MAX_QUEUED_BYTES = 16 * BURST_BYTES;

  /** A small cluster has several connections per peer, to resemble a large one. */
  private static final int MIN_BULK_CONNECTION_COUNT = 40;

  private enum Role { PROBE, BULK, SMALL_BULK, ACKNOWLEDGED_BULK, RESULT }

  /**
   * Limits of 0 are absent.
   *
   * @param rate the offered MB/s per machine, in bursts that are spread over all connections
   * @param pacingRate the MB/s at which a burst is sent
   * @param bufferKibibytes SO_SNDBUF, which Linux doubles
   * @param windowKibibytes the bytes of all connections that their receivers have not yet read
   */
  private record Variant(int rate, int pacingRate, int bufferKibibytes, int windowKibibytes) {}

  private static final List<Variant> VARIANTS = List.of(
      new Variant(0, 0, 0, 0),
      new Variant(100, 0, 0, 0),
      new Variant(100, 0, 48, 0),
      new Variant(100, 0, 16, 0),
      new Variant(100, 150, 48, 0),
      new Variant(100, 0, 48, 1024),
      new Variant(100, 0, 48, 512),
      new Variant(1000, 0, 0, 0),
      new Variant(1000, 0, 48, 0),
      new Variant(1000, 0, 16, 0),
      new Variant(1000, 150, 48, 0),
      new Variant(1000, 0, 48, 1024),
      new Variant(1000, 0, 48, 512));

  private final List<Integer> schedule = new ArrayList<>();
  private final List<List<Long>> roundTripNanos = new ArrayList<>();
  private final AtomicLongArray receivedBytes = new AtomicLongArray(VARIANTS.size());
  private final BlockingQueue<long[][]> results = new LinkedBlockingQueue<>();
  private final AtomicLong nextSendNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Lock windowLock = new ReentrantLock(true);
  private final Condition windowOpened = windowLock.newCondition();
  private int unacknowledgedChunkCount;
  private final int port;
  private volatile long startMillis = Long.MAX_VALUE;

  private BulkInterference(int port, int repetitionCount) {
    this.port = port;
    Random random = new Random(1);
    for (int repetition = 0; repetition < repetitionCount; repetition++) {
      List<Integer> order = new ArrayList<>(IntStream.range(0, VARIANTS.size()).boxed().toList());
      Collections.shuffle(order, random);
      schedule.addAll(order);
    }
    VARIANTS.forEach(_ -> roundTripNanos.add(Collections.synchronizedList(new ArrayList<>())));
  }

  public static void main(String[] arguments) throws Exception {
    List<String> hosts = List.of(arguments).subList(3, arguments.length);
    new BulkInterference(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]))
        .runMachine(Integer.parseInt(arguments[0]), hosts);
    System.exit(0);
  }

  private void runMachine(int index, List<String> hosts) throws Exception {
    // Loopback addresses let several processes of one machine share the port.
    String ownHost = hosts.get(index);
    ServerSocket listener =
        new ServerSocket(port, 1000, InetAddress.getByName(ownHost.startsWith("127.") ? ownHost : "0.0.0.0"));
    long proposedStartMillis = System.currentTimeMillis() + 12_000;
    startThread(() -> {
      while (true) {
        Socket socket = listener.accept();
        startThread(() -> serveSocket(socket, proposedStartMillis));
      }
    });
    List<DataOutputStream> probeStreams = new ArrayList<>();
    Map<Role, List<BlockingQueue<Integer>>> queues = new EnumMap<>(Role.class);
    Socket collector = connect(hosts.getFirst(), Role.RESULT);
    long agreedStartMillis = new DataInputStream(collector.getInputStream()).readLong();
    for (String host : hosts) {
      if (!host.equals(hosts.get(index))) {
        Socket socket = connect(host, Role.PROBE);
        probeStreams.add(new DataOutputStream(socket.getOutputStream()));
        startThread(() -> receiveProbes(socket));
        for (int count = 0; count < MIN_BULK_CONNECTION_COUNT; count += hosts.size() - 1) {
          for (Role role : List.of(Role.BULK, Role.SMALL_BULK, Role.ACKNOWLEDGED_BULK)) {
            queues.computeIfAbsent(role, _ -> new ArrayList<>()).add(startSender(connect(host, role), role));
          }
        }
      }
    }
    startMillis = agreedStartMillis;
    startThread(() -> sendProbes(probeStreams));
    startThread(() -> sendBursts(queues));
    Thread.sleep(startMillis + (schedule.size() + 1) * SLICE_MILLIS - System.currentTimeMillis());
    long[][] result = new long[VARIANTS.size() + 1][];
    for (int variant = 0; variant < VARIANTS.size(); variant++) {
      result[variant] =
          List.copyOf(roundTripNanos.get(variant)).stream().mapToLong(n -> n).sorted().toArray();
    }
    result[VARIANTS.size()] =
        IntStream.range(0, VARIANTS.size()).mapToLong(receivedBytes::get).toArray();
    try (ObjectOutputStream output = new ObjectOutputStream(collector.getOutputStream())) {
      output.writeObject(result);
    }
    if (index == 0) {
      printResults(hosts.size());
    }
    Thread.sleep(1000);
  }

  private int getVariantIndex(long millis) {
    long slice = Math.floorDiv(millis - startMillis, SLICE_MILLIS);
    return slice < 0 || slice >= schedule.size() ? 0 : schedule.get((int) slice);
  }

  private Variant getVariant() {
    return VARIANTS.get(getVariantIndex(System.currentTimeMillis()));
  }

  /** Returns -1 outside the measured part of a slice. */
  private int getMeasuredVariantIndex() {
    long millis = System.currentTimeMillis();
    boolean isMeasured = millis >= startMillis
        && millis - startMillis < schedule.size() * SLICE_MILLIS
        && (millis - startMillis) % SLICE_MILLIS >= SETTLING_MILLIS
        && (millis - startMillis) % SLICE_MILLIS < SLICE_MILLIS - SETTLING_MILLIS / 3;
    return isMeasured ? getVariantIndex(millis) : -1;
  }

  private Socket connect(String host, Role role) throws Exception {
    for (int attempt = 0; ; attempt++) {
      Socket socket = new Socket();
      try {
        socket.setTcpNoDelay(true);
        socket.connect(new InetSocketAddress(host, port));
        socket.getOutputStream().write(role.ordinal());
        return socket;
      } catch (IOException failure) {
        socket.close();
        if (attempt == 300) {
          throw failure;
        }
        Thread.sleep(100);
      }
    }
  }

  private void serveSocket(Socket socket, long proposedStartMillis) throws Exception {
    socket.setTcpNoDelay(true);
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] buffer = new byte[2 * CHUNK_BYTES];
    Role role = Role.values()[input.readByte()];
    switch (role) {
      case PROBE -> {
        while (true) {
          input.readFully(buffer, 0, PROBE_BYTES);
          socket.getOutputStream().write(buffer, 0, PROBE_BYTES);
        }
      }
      case BULK, SMALL_BULK, ACKNOWLEDGED_BULK -> {
        for (long totalBytes = 0; ; ) {
          int byteCount = input.read(buffer);
          if (byteCount < 0) {
            return;
          }
          if (role == Role.ACKNOWLEDGED_BULK) {
            socket.getOutputStream().write(
                buffer, 0, (int) ((totalBytes + byteCount) / CHUNK_BYTES - totalBytes / CHUNK_BYTES));
          } else if (role == Role.SMALL_BULK) {
            // A sender with room for only one segment would wait for the delayed acknowledgement.
            socket.setOption(ExtendedSocketOptions.TCP_QUICKACK, true);
          }
          totalBytes += byteCount;
          int variant = getMeasuredVariantIndex();
          if (variant >= 0) {
            receivedBytes.addAndGet(variant, byteCount);
          }
        }
      }
      case RESULT -> {
        new DataOutputStream(socket.getOutputStream()).writeLong(proposedStartMillis);
        results.add((long[][]) new ObjectInputStream(input).readObject());
      }
    }
  }

  private void sendProbes(List<DataOutputStream> streams) throws IOException {
    ByteBuffer probe = ByteBuffer.allocate(PROBE_BYTES);
    while (true) {
      LockSupport.parkNanos(drawIntervalNanos(PROBES_PER_SECOND));
      probe.putLong(0, System.nanoTime()).putInt(Long.BYTES, getMeasuredVariantIndex());
      streams.get(ThreadLocalRandom.current().nextInt(streams.size())).write(probe.array());
    }
  }

  private void receiveProbes(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    ByteBuffer probe = ByteBuffer.allocate(PROBE_BYTES);
    while (true) {
      input.readFully(probe.array());
      if (probe.getInt(Long.BYTES) >= 0) {
        roundTripNanos.get(probe.getInt(Long.BYTES)).add(System.nanoTime() - probe.getLong(0));
      }
    }
  }

  private void sendBursts(Map<Role, List<BlockingQueue<Integer>>> queues) {
    while (true) {
      Variant variant = getVariant();
      if (variant.rate() > 0 && queuedBytes.get() < MAX_QUEUED_BYTES) {
        List<BlockingQueue<Integer>> targets = queues.get(getRole(variant));
        for (int chunk = 0; chunk < BURST_BYTES / CHUNK_BYTES; chunk++) {
          queuedBytes.addAndGet(CHUNK_BYTES);
          targets.get(ThreadLocalRandom.current().nextInt(targets.size())).add(CHUNK_BYTES);
        }
      }
      LockSupport.parkNanos(drawIntervalNanos(Math.max(100, variant.rate()) * 1e6 / BURST_BYTES));
    }
  }

  private static Role getRole(Variant variant) {
    if (variant.windowKibibytes() > 0) {
      return Role.ACKNOWLEDGED_BULK;
    }
    return variant.bufferKibibytes() > 0 ? Role.SMALL_BULK : Role.BULK;
  }

  private BlockingQueue<Integer> startSender(Socket socket, Role role) {
    BlockingQueue<Integer> queue = new LinkedBlockingQueue<>();
    Semaphore connectionWindow = new Semaphore(2);
    byte[] chunk = new byte[CHUNK_BYTES];
    ThreadLocalRandom.current().nextBytes(chunk);
    startThread(() -> {
      while (socket.getInputStream().read() >= 0) {
        connectionWindow.release();
        windowLock.lock();
        unacknowledgedChunkCount--;
        windowOpened.signal();
        windowLock.unlock();
      }
    });
    startThread(() -> {
      while (true) {
        int byteCount = queue.take();
        Variant variant = getVariant();
        if (variant.rate() > 0 && getRole(variant) == role) {
          if (role != Role.BULK) {
            socket.setSendBufferSize(variant.bufferKibibytes() << 10);
          }
          if (role == Role.ACKNOWLEDGED_BULK) {
            connectionWindow.acquire();
            awaitWindow((variant.windowKibibytes() << 10) / CHUNK_BYTES);
          }
          awaitSendTime(byteCount);
          socket.getOutputStream().write(chunk);
        }
        queuedBytes.addAndGet(-byteCount);
      }
    });
    return queue;
  }

  private void awaitWindow(int chunkLimit) throws InterruptedException {
    windowLock.lock();
    try {
      while (unacknowledgedChunkCount >= chunkLimit) {
        windowOpened.await();
      }
      unacknowledgedChunkCount++;
    } finally {
      windowLock.unlock();
    }
  }

  private void awaitSendTime(int byteCount) {
    int pacingRate = getVariant().pacingRate();
    if (pacingRate > 0) {
      long nowNanos = System.nanoTime();
      long durationNanos = byteCount * 1000L / pacingRate;
      long endNanos = nextSendNanos.updateAndGet(next -> Math.max(next, nowNanos) + durationNanos);
      LockSupport.parkNanos(endNanos - durationNanos - nowNanos);
    }
  }

  private void printResults(int machineCount) throws InterruptedException {
    List<long[][]> machines = new ArrayList<>();
    for (int machine = 0; machine < machineCount; machine++) {
      long[][] result = results.poll(20, TimeUnit.SECONDS);
      if (result != null) {
        machines.add(result);
      }
    }
    double seconds =
        schedule.size() / VARIANTS.size() * (SLICE_MILLIS - SETTLING_MILLIS * 4 / 3) / 1000.0;
    System.out.printf("Median of %d machines: MB/s; round trip p50, p90, p97, p99 in ms%n", machines.size());
    for (int index = 0; index < VARIANTS.size(); index++) {
      int variant = index;
      System.out.printf("%-82s %6.0f", VARIANTS.get(variant), computeMedian(
          machines.stream().mapToLong(result -> result[VARIANTS.size()][variant]).toArray())
          / 1e6 / seconds);
      for (double quantile : new double[] {0.5, 0.9, 0.97, 0.99}) {
        System.out.printf(" %6.1f", computeMedian(machines.stream()
            .map(result -> result[variant])
            .filter(sorted -> sorted.length > 0)
            .mapToLong(sorted -> sorted[(int) (quantile * sorted.length)])
            .toArray()) / 1e6);
      }
      System.out.println();
    }
  }

  private static long computeMedian(long[] values) {
    Arrays.sort(values);
    return values.length == 0 ? 0 : values[values.length / 2];
  }

  private static long drawIntervalNanos(double ratePerSecond) {
    return (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / ratePerSecond);
  }

  private interface Task {
    void run() throws Exception;
  }

  private static void startThread(Task task) {
    Thread.ofPlatform().daemon().start(() -> {
      try {
        task.run();
      } catch (IOException peerEnded) {
        // Machines end at slightly different times.
      } catch (Exception failure) {
        throw new IllegalStateException(failure);
      }
    });
  }
}
