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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Measures how bulk transfers and busy cores delay small calls between separate machines. All
 * machines switch between the variants in the same seconds, and the first prints the result.
 *
 * <p>Run on each machine: {@code java BulkInterference.java INDEX PORT REPETITIONS HOST...}
 */
public final class BulkInterference {
  private static final long SLICE_MILLIS = 1500;
  private static final long SETTLING_MILLIS = 300;
  private static final int PROBE_BYTES = 400;
  private static final int PROBES_PER_SECOND = 300;
  private static final int CHUNK_BYTES = 1 << 16;
  private static final int SMALL_BUFFER_BYTES = 1 << 16;
  private static final int BURST_BYTES = 6_000_000;
  private static final int MAX_QUEUED_BYTES = 4 * BURST_BYTES;

  private enum Role { PROBE, BULK, RESULT }

  /** The arguments of chrt and renice for the threads that keep cores busy. */
  private enum Policy {
    NONE("-o", 0), DEFAULT("-o", 0), BATCH("-b", 15), IDLE("-i", 15);

    final String option;
    final int niceValue;

    Policy(String option, int niceValue) {
      this.option = option;
      this.niceValue = niceValue;
    }
  }

  /** Rates are in MB/s per machine. A {@code pacingRate} of 0 sends each burst at once. */
  private record Variant(
      String name, int rate, boolean isFannedOut, int pacingRate, boolean hasSmallBuffer,
      Policy policy) {}

  private static final List<Variant> VARIANTS = List.of(
      new Variant("idle", 0, true, 0, false, Policy.NONE),
      new Variant("busy cores, nice 0", 0, true, 0, false, Policy.DEFAULT),
      new Variant("busy cores, batch", 0, true, 0, false, Policy.BATCH),
      new Variant("busy cores, idle policy", 0, true, 0, false, Policy.IDLE),
      new Variant("100 MB/s to all", 100, true, 0, false, Policy.NONE),
      new Variant("100 MB/s to all, paced at 150", 100, true, 150, false, Policy.NONE),
      new Variant("100 MB/s to all, paced at 300", 100, true, 300, false, Policy.NONE),
      new Variant("100 MB/s to one", 100, false, 0, false, Policy.NONE),
      new Variant("100 MB/s to one, paced at 150", 100, false, 150, false, Policy.NONE),
      new Variant("100 MB/s to one, small buffer", 100, false, 0, true, Policy.NONE),
      new Variant("100 MB/s to all, batch", 100, true, 0, false, Policy.BATCH),
      new Variant("100 MB/s to all, idle policy", 100, true, 0, false, Policy.IDLE),
      new Variant("100 MB/s to all, paced at 150, idle", 100, true, 150, false, Policy.IDLE),
      new Variant("300 MB/s to all, paced at 300", 300, true, 300, false, Policy.NONE),
      new Variant("unlimited", 5000, true, 0, false, Policy.NONE),
      new Variant("unlimited, small buffer", 5000, true, 0, true, Policy.NONE));

  private final List<Integer> schedule = new ArrayList<>();
  private final List<List<Long>> roundTripNanos = new ArrayList<>();
  private final AtomicLongArray receivedBytes = new AtomicLongArray(VARIANTS.size());
  private final BlockingQueue<long[][]> results = new LinkedBlockingQueue<>();
  private final AtomicLong nextSendNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong queuedBytes = new AtomicLong();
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
    long proposedStartMillis = System.currentTimeMillis() + 8000;
    startThread(() -> {
      while (true) {
        Socket socket = listener.accept();
        startThread(() -> serveSocket(socket, proposedStartMillis));
      }
    });
    List<DataOutputStream> probeStreams = new ArrayList<>();
    List<BlockingQueue<Integer>> queues = new ArrayList<>();
    List<BlockingQueue<Integer>> smallBufferQueues = new ArrayList<>();
    Socket collector = connect(hosts.getFirst(), Role.RESULT, false);
    long agreedStartMillis = new DataInputStream(collector.getInputStream()).readLong();
    for (String host : hosts) {
      if (!host.equals(hosts.get(index))) {
        Socket socket = connect(host, Role.PROBE, false);
        probeStreams.add(new DataOutputStream(socket.getOutputStream()));
        startThread(() -> receiveProbes(socket));
        queues.add(startSender(connect(host, Role.BULK, false)));
        smallBufferQueues.add(startSender(connect(host, Role.BULK, true)));
      }
    }
    startMillis = agreedStartMillis;
    for (Policy policy : List.of(Policy.DEFAULT, Policy.BATCH, Policy.IDLE)) {
      for (int core = 0; core < Runtime.getRuntime().availableProcessors(); core++) {
        startThread(() -> keepCoreBusy(policy));
      }
    }
    startThread(() -> sendProbes(probeStreams));
    startThread(() -> sendBursts(queues, smallBufferQueues));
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

  private Socket connect(String host, Role role, boolean hasSmallBuffer) throws Exception {
    for (int attempt = 0; ; attempt++) {
      Socket socket = new Socket();
      try {
        socket.setTcpNoDelay(true);
        if (hasSmallBuffer) {
          socket.setSendBufferSize(SMALL_BUFFER_BYTES);
        }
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
    switch (Role.values()[input.readByte()]) {
      case PROBE -> {
        while (true) {
          input.readFully(buffer, 0, PROBE_BYTES);
          socket.getOutputStream().write(buffer, 0, PROBE_BYTES);
        }
      }
      case BULK -> {
        for (int byteCount = 0; byteCount >= 0; byteCount = input.read(buffer)) {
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

  private void sendBursts(
      List<BlockingQueue<Integer>> queues, List<BlockingQueue<Integer>> smallBufferQueues) {
    while (true) {
      Variant variant = getVariant();
      if (variant.rate() > 0 && queuedBytes.get() < MAX_QUEUED_BYTES) {
        List<BlockingQueue<Integer>> targets = variant.hasSmallBuffer() ? smallBufferQueues : queues;
        if (!variant.isFannedOut()) {
          targets = List.of(targets.get(ThreadLocalRandom.current().nextInt(targets.size())));
        }
        for (BlockingQueue<Integer> target : targets) {
          queuedBytes.addAndGet(BURST_BYTES / targets.size());
          target.add(BURST_BYTES / targets.size());
        }
      }
      LockSupport.parkNanos(drawIntervalNanos(Math.max(100, variant.rate()) * 1e6 / BURST_BYTES));
    }
  }

  private BlockingQueue<Integer> startSender(Socket socket) {
    BlockingQueue<Integer> queue = new LinkedBlockingQueue<>();
    byte[] chunk = new byte[CHUNK_BYTES];
    ThreadLocalRandom.current().nextBytes(chunk);
    startThread(() -> {
      while (true) {
        int remainingBytes = queue.take();
        while (remainingBytes > 0) {
          int byteCount = Math.min(remainingBytes, CHUNK_BYTES);
          if (getVariant().rate() > 0) {
            awaitSendTime(byteCount);
            socket.getOutputStream().write(chunk, 0, byteCount);
          }
          remainingBytes -= byteCount;
          queuedBytes.addAndGet(-byteCount);
        }
      }
    });
    return queue;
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

  /** Computes for 20 ms on average and then sleeps for 10 ms, while {@code policy} is selected. */
  private void keepCoreBusy(Policy policy) throws Exception {
    String threadId = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString();
    new ProcessBuilder("renice", "" + policy.niceValue, "-p", threadId).start().waitFor();
    new ProcessBuilder("chrt", policy.option, "-p", "0", threadId).start().waitFor();
    while (true) {
      long endNanos = System.nanoTime() + drawIntervalNanos(50);
      while (System.nanoTime() < endNanos && getVariant().policy() == policy) {
        ThreadLocalRandom.current().nextLong();
      }
      Thread.sleep(getVariant().policy() == policy ? 10 : 100);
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
    System.out.printf("Median of %d machines: MB/s; round trip p50, p90, p99 in ms%n", machines.size());
    for (int index = 0; index < VARIANTS.size(); index++) {
      int variant = index;
      System.out.printf("%-38s %6.0f", VARIANTS.get(variant).name(), computeMedian(
          machines.stream().mapToLong(result -> result[VARIANTS.size()][variant]).toArray())
          / 1e6 / seconds);
      for (double quantile : new double[] {0.5, 0.9, 0.99}) {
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
