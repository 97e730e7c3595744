package org.nunatak.sequencer.relay;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.log.LogEntry;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.LogFetch;
import org.nunatak.protocol.LogPayload;
import org.nunatak.protocol.LogRecord;
import org.nunatak.protocol.LogStream;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Range;
import org.nunatak.protocol.Span;
import org.nunatak.protocol.TransactionId;
import org.nunatak.rpc.Peer;
import org.nunatak.runtime.ClusterVersion;
import org.nunatak.runtime.Environment;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.sequencer.delivery.LogServer;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

/**
 * Measures the CPU time and the bytes with which a relay of 201 nodes serves its members, without
 * sockets. Commits have the size of those of the working day. The argument is the number of commits
 * per round.
 */
final class RelayDeliveryBenchmark {
  private static final int REPLICA_GROUP_COUNT = 61;
  private static final int MEMBER_COUNT = 22;
  private static final int UNFILTERED_MEMBER_COUNT = 4;
  private static final int RANGES_PER_KEYSPACE = TermIds.SHARD_COUNT;
  private static final int PREDICATE_COUNT = 60;
  private static final int NEW_TERM_COUNT = 8;
  private static final int COMMITS_PER_MEASUREMENT = 30_000;
  private static final long ID_LIMIT = 1L << 36;

  private final RandomGenerator random = new SplittableRandom(1);
  private final List<LogFetch> requests = new ArrayList<>();
  private final RelayLog log;
  private final LogServer server;
  private long position = 1;
  private long filteredBytes;
  private long unfilteredBytes;

  private RelayDeliveryBenchmark() {
    ClusterState state = createState();
    log =
        new RelayLog(NodeMemory.getStandalone().getSystemAccount().openChild("relay"), () -> state);
    log.addEntries(List.of(new LogEntry(position, position, new byte[0])));
    Environment environment = new Simulation(1).addNode("relay").getEnvironment();
    server =
        new LogServer(
            environment,
            environment.createEventLoop("control"),
            log,
            new ClusterVersion(ProgramVersion.CURRENT));
    for (int nodeId = 1; nodeId <= MEMBER_COUNT; nodeId++) {
      List<Span> spans = state.getRangeMap().getStoredSpans(nodeId).getSpans();
      requests.add(
          nodeId <= UNFILTERED_MEMBER_COUNT
              ? new LogFetch(nodeId, position, position, 0, LogFetch.UNFILTERED, null)
              : new LogFetch(nodeId, position, position, 0, 1, spans));
    }
  }

  public static void main(String[] arguments) {
    RelayDeliveryBenchmark benchmark = new RelayDeliveryBenchmark();
    for (int repetition = 0; repetition < 6; repetition++) {
      benchmark.measureRounds(Integer.parseInt(arguments[0]));
    }
  }

  private void measureRounds(int commitsPerRound) {
    filteredBytes = 0;
    unfilteredBytes = 0;
    long cpuNanos = 0;
    int commitCount = 0;
    for (; commitCount < COMMITS_PER_MEASUREMENT; commitCount += commitsPerRound) {
      List<LogEntry> entries = createEntries(commitsPerRound);
      cpuNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      deliverEntries(entries);
      cpuNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
    System.out.printf(
        "per commit: %.1f us, %d bytes per filtered member, %d per unfiltered member%n",
        cpuNanos / 1e3 / commitCount,
        filteredBytes / commitCount / (MEMBER_COUNT - UNFILTERED_MEMBER_COUNT),
        unfilteredBytes / commitCount / UNFILTERED_MEMBER_COUNT);
  }

  private void deliverEntries(List<LogEntry> entries) {
    log.addEntries(entries);
    for (LogFetch request : requests) {
      LogFetch.Batch batch = (LogFetch.Batch) server.handleFetch(request).join();
      LogStream.Part part = LogStream.Part.of(1, request, batch);
      int byteCount = LogStream.TO_REPLICA.push().requestCodec().encodeChunks(part).getByteCount();
      if (request.isUnfiltered()) {
        unfilteredBytes += byteCount;
      } else {
        filteredBytes += byteCount;
      }
    }
    requests.replaceAll(request -> request.continueAfter(position, position));
  }

  private List<LogEntry> createEntries(int commitCount) {
    List<LogEntry> entries = new ArrayList<>();
    for (int index = 0; index < commitCount; index++) {
      TermBatch terms =
          TermBatch.fromNodes(
              Stream.generate(() -> NodeFactory.createLiteralString("literal " + random.nextLong()))
                  .limit(NEW_TERM_COUNT)
                  .toList());
      LogRecord commit =
          new LogRecord.Commit(TransactionId.createRandom(random), createQuads(16), createQuads(4));
      for (LogPayload payload :
          List.of(
              new LogRecord.Intern(terms, random.longs(NEW_TERM_COUNT).toArray()),
              new LogPayload.AttributedRecord(commit, null, new Attribution(1L << 40, "writer")))) {
        position++;
        entries.add(new LogEntry(position, position, LogPayload.CODEC.encode(payload)));
      }
    }
    return entries;
  }

  private long[] createQuads(int quadCount) {
    long[] quads = new long[quadCount * IndexOrder.COLUMN_COUNT];
    long subject = random.nextLong(ID_LIMIT);
    for (int offset = 0; offset < quads.length; offset += IndexOrder.COLUMN_COUNT) {
      quads[offset] = subject;
      quads[offset + 1] = ID_LIMIT / PREDICATE_COUNT * random.nextInt(PREDICATE_COUNT);
      quads[offset + 2] = random.nextLong(ID_LIMIT);
    }
    return quads;
  }

  private static ClusterState createState() {
    List<Range> ranges = new ArrayList<>();
    for (Keyspace keyspace : Keyspace.values()) {
      long width = keyspace == Keyspace.LEXICON ? 1 : ID_LIMIT / RANGES_PER_KEYSPACE;
      for (int index = 0; index < RANGES_PER_KEYSPACE; index++) {
        Key end =
            index + 1 == RANGES_PER_KEYSPACE ? Key.MAX : new Key((index + 1) * width, 0, 0, 0);
        Span span = Span.of(keyspace, new Key(index * width, 0, 0, 0), end);
        ranges.add(Range.of(span, 0, List.of(1L + ranges.size() % REPLICA_GROUP_COUNT)));
      }
    }
    List<NodeInfo> nodes =
        LongStream.rangeClosed(1, REPLICA_GROUP_COUNT)
            .mapToObj(nodeId ->
                new NodeInfo(
                    new Peer(nodeId, "host" + nodeId, 1), "zone", "", NodeInfo.State.ACTIVE))
            .toList();
    return ClusterState.of(
        new ClusterMetadata(
            3, nodes, List.of(), ranges, List.of(), 0, 0, List.of(), List.of(), 0, List.of(),
            List.of(), 0, List.of(), List.of(), null));
  }
}
