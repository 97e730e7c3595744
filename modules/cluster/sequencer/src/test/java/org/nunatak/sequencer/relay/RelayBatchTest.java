package org.nunatak.sequencer.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Lineage;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.TransactionId;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.sequencer.delivery.LogServer;
import org.nunatak.sequencer.delivery.ServedLog;
import org.nunatak.sequencer.delivery.StreamCursor;
import org.nunatak.simulatedruntime.Simulation;

final class RelayBatchTest {
  @Test
  void keepsAnEmptyEntryWithARecordThatExceedsTheByteLimit() {
    long[] hashes = new Random(1).longs(ServedLog.BATCH_BYTE_LIMIT / 4).toArray();
    byte[] payload =
        LogRecord.CODEC.encode(new LogRecord.BeginLeadership(new Lineage.Mark(7, 1, hashes)));
    RelayLog log =
        new RelayLog(
            NodeMemory.getStandalone().getSystemAccount().openChild("relay"),
            () -> ClusterState.EMPTY);
    log.addEntries(
        List.of(
            new LogEntry(1, 1, new byte[0]),
            new LogEntry(2, 2, payload),
            new LogEntry(3, 3, new byte[0])));

    assertThat(log.readBatch(1)).map(LogEntry::position).containsExactly(1L, 2L);
    assertThat(log.readBatch(3)).map(LogEntry::position).containsExactly(3L);
    log.clearEntries();
  }

  @Test
  void eachBatchHasItsOwnPredicatesEvenAfterTheHistoryIsReplaced() {
    RelayLog log =
        new RelayLog(
            NodeMemory.getStandalone().getSystemAccount().openChild("relay"),
            () -> ClusterState.EMPTY);
    Environment environment = new Simulation(1).addNode("relay").getEnvironment();
    EventLoop loop = environment.createEventLoop("control");
    LogServer server =
        new LogServer(environment, loop, log, new ClusterVersion(ProgramVersion.CURRENT));
    for (long base : new long[] {10, 20}) {
      log.addEntries(
          LongStream.rangeClosed(1, 3)
              .mapToObj(position -> createCommitEntry(position, base + position))
              .toList());

      assertThat(fetchPredicates(server, 1, base + 1)).containsOnly(base + 2, base + 3);
      assertThat(fetchPredicates(server, 2, base + 2)).containsOnly(base + 3);
      assertThat(fetchPredicates(server, 1, base + 1)).containsOnly(base + 2, base + 3);
      log.clearEntries();
    }
  }

  /** Returns a commit of one statement with {@code predicate}, which is also the entry's hash. */
  private static LogEntry createCommitEntry(long position, long predicate) {
    LogRecord commit =
        new LogRecord.Commit(
            new TransactionId(0, position, false), new long[] {1, predicate, 1, 0}, new long[0]);
    return new LogEntry(position, predicate, LogRecord.CODEC.encode(commit));
  }

  private static long[] fetchPredicates(LogServer server, long afterPosition, long afterHash) {
    LogFetch request = new LogFetch(1, afterPosition, afterHash, 0, LogFetch.UNFILTERED, null);
    return Objects.requireNonNull(
        ((LogFetch.Batch) server.handleFetch(request).join()).changedPredicates());
  }

  @Test
  void aNewRelayReceivesOneBatchThatEndsAtTheLastEntry() {
    byte[] payload =
        LogRecord.CODEC.encode(
            new LogRecord.RetainKeys(new long[ServedLog.BATCH_BYTE_LIMIT / 3 / Long.BYTES], 0));
    RelayLog log =
        new RelayLog(
            NodeMemory.getStandalone().getSystemAccount().openChild("relay"),
            () -> ClusterState.EMPTY);
    log.addEntries(
        LongStream.rangeClosed(1, 20)
            .mapToObj(position -> new LogEntry(position, position, payload))
            .toList());
    EventLoop loop = new Simulation(1).addNode("voter").getEnvironment().createEventLoop("control");

    LogFetch.Response response =
        new TailServer(loop, Runnable::run, log)
            .continueStream(StreamCursor.ofRequest(new LogFetch(1, 0, 0, 0, 0, null)))
            .join();

    assertThat(((LogFetch.Tail) response).entries())
        .map(LogFetch.HashedEntry::position)
        .containsExactly(19L, 20L);
    log.clearEntries();
  }
}
