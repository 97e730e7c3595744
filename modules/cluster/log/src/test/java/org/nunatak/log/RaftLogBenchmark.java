package org.nunatak.log;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.nunatak.rpc.NettyTransport;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.SystemEnvironment;

/**
 * Measures the log alone: voters in one process, with real sockets and syncs.
 *
 * <p>Arguments: a scratch directory and the number of voters.
 */
final class RaftLogBenchmark {
  private static final Duration RUN_DURATION = Duration.ofSeconds(3);

  private RaftLogBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "log");
    List<Member> members = new ArrayList<>();
    for (int nodeId = 1; nodeId <= Integer.parseInt(arguments[1]); nodeId++) {
      members.add(new Member(directory.resolve("node-" + nodeId), nodeId));
    }
    Member leader = members.getFirst();
    leader.leadership.join();
    List<Peer> peers = members.stream().map(member -> member.peer).toList();
    leader.loop.execute(() -> leader.log.setTargetVoters(peers));
    while (CompletableFuture.supplyAsync(leader.log::getVoters, leader.loop).join().size()
        < peers.size()) {
      Thread.sleep(50);
    }
    measure("warm-up", leader, 100, () -> leader.append(200));
    for (int clientCount : List.of(1, 32, 4096)) {
      measure("append 200 B", leader, clientCount, () -> leader.append(200));
    }
    measure("append 1 MiB", leader, 8, () -> leader.append(1 << 20));

    for (Member member : members) {
      member.transport.close();
      member.environment.close();
    }
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Runs closed-loop clients on the leader's event loop. */
  private static void measure(
      String name, Member leader, int clientCount, Supplier<CompletableFuture<Void>> operation) {
    LongArrayList latencies = new LongArrayList();
    long endNanos = System.nanoTime() + RUN_DURATION.toNanos();
    List<CompletableFuture<Void>> clients = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      CompletableFuture<Void> client = new CompletableFuture<>();
      clients.add(client);
      leader.loop.execute(() -> repeatOperation(operation, endNanos, latencies, client));
    }
    clients.forEach(CompletableFuture::join);
    latencies.unstableSort(null);
    System.out.printf(
        "%-13s %5d clients %9d/s  p50 %7.3f ms  p99 %7.3f ms%n",
        name,
        clientCount,
        latencies.size() / RUN_DURATION.toSeconds(),
        latencies.getLong(latencies.size() / 2) / 1e6,
        latencies.getLong((int) (latencies.size() * 0.99)) / 1e6);
  }

  private static void repeatOperation(
      Supplier<CompletableFuture<Void>> operation,
      long endNanos,
      LongArrayList latencies,
      CompletableFuture<Void> client) {
    long startNanos = System.nanoTime();
    if (startNanos > endNanos) {
      client.complete(null);
      return;
    }
    operation
        .get()
        .thenRun(() -> {
          latencies.add(System.nanoTime() - startNanos);
          repeatOperation(operation, endNanos, latencies, client);
        });
  }

  private static final class Member implements ReplicatedLog.Listener {
    private static final byte[] TRUNCATION_MARKER = {1};
    private static final long RETAINED_BYTES = 256 << 20;

    final SystemEnvironment environment;
    final NettyTransport transport = new NettyTransport(NettyTransport.Options.of("127.0.0.1", 0));
    final EventLoop loop;
    final Peer peer;
    final ReplicatedLog log;
    final CompletableFuture<Void> leadership = new CompletableFuture<>();
    private final Deque<CompletableFuture<Void>> pendingAppends = new ArrayDeque<>();
    private long bytesSinceTruncation;
    private long markerPosition = 1;

    Member(Path directory, long nodeId) {
      environment = new SystemEnvironment(directory);
      loop = environment.createEventLoop("log-" + nodeId);
      peer = new Peer(nodeId, "127.0.0.1", transport.getPort());
      transport.setIdentity(1, nodeId);
      log =
          RaftLog.open(
              environment, loop, environment.getDisk(), transport, peer, nodeId == 1, this);
    }

    CompletableFuture<Void> append(int payloadBytes) {
      bytesSinceTruncation += payloadBytes;
      if (bytesSinceTruncation > RETAINED_BYTES) {
        bytesSinceTruncation = 0;
        log.append(TRUNCATION_MARKER);
      }
      log.append(new byte[payloadBytes]);
      pendingAppends.add(new CompletableFuture<>());
      return pendingAppends.getLast();
    }

    @Override
    public void onCommitted(List<LogEntry> entries) {
      for (LogEntry entry : entries) {
        if (entry.payload().length == TRUNCATION_MARKER.length) {
          log.truncateBefore(markerPosition);
          markerPosition = entry.position();
        } else if (entry.payload().length > 0 && leadership.isDone()) {
          pendingAppends.remove().complete(null);
        }
      }
    }

    @Override
    public void onSynced() {}

    @Override
    public void onLeadershipGained() {
      leadership.complete(null);
    }

    @Override
    public void onLeadershipLost() {
      throw new IllegalStateException("the leader changed during the benchmark");
    }
  }
}
