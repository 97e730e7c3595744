package org.nunatak.clustersimulation;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.gateway.bulk.BulkCommits;
import org.nunatak.gateway.commit.Transaction;
import org.nunatak.protocol.ClusterSettings;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.ClusterStatus;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.protocol.Placeholders;
import org.nunatak.protocol.Submission;
import org.nunatak.simulatedruntime.Latency;
import org.nunatak.simulatedruntime.SimulatedNetwork;
import org.nunatak.simulatedruntime.Simulation;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.InlineIntegers;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;

/**
 * Open-loop commits on a simulated cluster with a round trip of 3 ms, whose ranges are spread over
 * all nodes. It measures latency, messages and repeated submissions, which simulated time makes
 * exact. Only {@link #chargePackets} makes any work take CPU time.
 */
final class CommitTraffic {
  /**
   * The commits that started in one interval.
   *
   * @param latencyNanos sorted, of those that succeeded
   * @param refusalCount the submissions that the leader did not order
   * @param messageCounts the requests and responses by method
   * @param busiestNodePacketCount the most packets that one node sent and received
   */
  record Result(
      long[] latencyNanos,
      int failureCount,
      int repeatedLookupCount,
      int refusalCount,
      Map<String, Long> messageCounts,
      long busiestNodePacketCount) {
    double getLatencyMillis(double quantile) {
      return latencyNanos[(int) (quantile * (latencyNanos.length - 1))] / 1e6;
    }

    long countLookupMessages() {
      return messageCounts.getOrDefault("lexicon.findNewTerms", 0L);
    }

    double getMeanMillis() {
      return Arrays.stream(latencyNanos).average().orElseThrow() / 1e6;
    }

    double getMessagesPerCommit() {
      return messageCounts.values().stream().mapToLong(Long::longValue).sum()
          / (double) latencyNanos.length;
    }
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int KEY_COUNT = 1 << 20;

  private static final int LOAD_BATCH_TERM_COUNT = 1000;

  private final RunContext context;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final LongArrayList latencyNanos = new LongArrayList();
  private List<Member> clientMembers = List.of();
  private int quadCount = 12;
  private int newTermCount = 4;
  private double separateTermFraction;
  private int oldTermCount;
  private int storedTermCount;
  private boolean retractsOldTerms;
  private int committedTermCount;
  private boolean reusesTerms;
  private int loadedTermCount;
  private int runningCount;
  private int failureCount;
  private int repeatedLookupCount;
  private int refusalCount;

  CommitTraffic(long seed, int nodeCount) {
    this(seed, nodeCount, /* termCacheBytes= */ 16 << 20);
  }

  CommitTraffic(long seed, int nodeCount, int termCacheBytes) {
    ClusterSettings defaults = ClusterSettings.DEFAULTS;
    ClusterSettings settings =
        new ClusterSettings(
            3,
            defaults.retention(),
            defaults.maximumQueryAge(),
            defaults.logByteLimit(),
            defaults.repairDelay(),
            Duration.ofHours(1),
            defaults.rangeByteLimit(),
            true,
            defaults.localCopyByteLimit(),
            0,
            defaults.relayThreshold(),
            defaults.directRoundSize());
    context = RunContext.create(Scenario.createLarge(seed, nodeCount, settings), _ -> {});
    simulation = context.simulation();
    random = context.getRandom();
    context
        .cluster()
        .addSubmissionListener((_, _, response) ->
            repeatedLookupCount += response instanceof Submission.LookupRequired ? 1 : 0);
    context
        .cluster()
        .addSubmissionListener(
            (_, _, response) -> refusalCount += response instanceof Submission.Outcome ? 0 : 1);
    context.cluster().setHaltListener(new NoInternalErrors(context)::checkHalt);
    context.cluster().setTermCacheBytes(termCacheBytes);
    context.cluster().start();
    waitUntilSettled();
    spreadRanges(nodeCount);
    simulation.getNetwork().setOrderedLatency(Latency.ofMicros(1100, 1800));
    simulation.getNetwork().setStragglers(0.01, Latency.ofMicros(2000, 6000));
    context
        .cluster()
        .listMembers()
        .forEach(member -> member.getMachine().setIoLatency(Latency.ofMicros(500, 1500)));
  }

  RunContext getContext() {
    return context;
  }

  void setCommitSize(int newQuadCount, int termCount) {
    quadCount = newQuadCount;
    newTermCount = termCount;
  }

  /** Sends all later requests to {@code members}. */
  void setClientMembers(List<Member> members) {
    clientMembers = members;
  }

  /** Makes a fraction of the commits intern their terms first, as a wide update does. */
  void setSeparateTermFraction(double fraction) {
    separateTermFraction = fraction;
  }

  /** Interns batches of terms like a load, of which consecutive ones overlap by a tenth. */
  void startLoad(Duration meanInterval) {
    Choices.repeatRandomly(
        simulation,
        meanInterval,
        () -> true,
        () -> {
          TermBatch terms = createTerms("loaded", loadedTermCount, LOAD_BATCH_TERM_COUNT);
          loadedTermCount += LOAD_BATCH_TERM_COUNT * 9 / 10;
          pickSession().call("intern", gateway -> gateway.getTermResolver().internTerms(terms));
        });
  }

  /** Mints {@code termCount} terms as a load does. */
  void storeTerms(int termCount) {
    for (; storedTermCount < termCount; storedTermCount += LOAD_BATCH_TERM_COUNT) {
      TermBatch terms = createTerms("stored", storedTermCount, LOAD_BATCH_TERM_COUNT);
      simulation.await(
          pickSession().call("intern", gateway -> gateway.getTermResolver().internTerms(terms)));
    }
  }

  /** Makes each commit also add or retract statements with {@code count} of the stored terms. */
  void setOldTermCount(int count, boolean areRetracted) {
    oldTermCount = count;
    retractsOldTerms = areRetracted;
  }

  /** Interns {@code batchCount} batches at once, as the loaders of a full-speed load do. */
  CompletableFuture<List<long[]>> internBatches(int batchCount, int termCount) {
    List<CompletableFuture<long[]>> results = new ArrayList<>();
    for (int index = 0; index < batchCount; index++) {
      TermBatch terms = createTerms("interned", index * termCount, termCount);
      results.add(
          pickSession().call("intern", gateway -> gateway.getTermResolver().internTerms(terms)));
    }
    return Futures.collect(results);
  }

  /** Makes each commit also use a term of a random earlier one, as a replacement does. */
  void reuseTerms() {
    reusesTerms = true;
  }

  /** Makes a packet cost about what it costs the control thread of a virtual machine. */
  void chargePackets() {
    simulation.getNetwork().setPacketCost(Duration.ofNanos(50_000), Duration.ofNanos(2));
  }

  /** Returns a relay: the first node of each zone that is no log voter is one. */
  Member findRelay() {
    ClusterState state = pickSession().getNode().getGateway().getClusterState();
    return context
        .cluster()
        .findMember(
            state.getNodes().stream()
                .map(NodeInfo::getNodeId)
                .filter(nodeId -> !state.getLogVoters().contains(nodeId))
                .findFirst()
                .orElseThrow());
  }

  Member findLeader() {
    return context.cluster().findMember(waitUntilSettled().leaderId());
  }

  /** Starts commits for {@code duration}, and waits until they have ended. */
  Result runCommits(int commitsPerSecond, Duration duration) {
    SimulatedNetwork network = simulation.getNetwork();
    Map<String, Long> countsBefore = network.getMessageCounts();
    Map<String, Long> hostCountsBefore = network.getPacketCountsByHost();
    latencyNanos.clear();
    failureCount = 0;
    repeatedLookupCount = 0;
    refusalCount = 0;
    long endNanos = context.getNanoTime() + duration.toNanos();
    Choices.repeatRandomly(
        simulation,
        Duration.ofSeconds(1).dividedBy(commitsPerSecond),
        () -> context.getNanoTime() < endNanos,
        this::startCommit);
    simulation.runFor(duration);
    simulation.runUntil(() -> runningCount == 0, Duration.ofMinutes(1));
    return new Result(
        latencyNanos.longStream().sorted().toArray(),
        failureCount,
        repeatedLookupCount,
        refusalCount,
        subtractCounts(network.getMessageCounts(), countsBefore),
        Collections.max(
            subtractCounts(network.getPacketCountsByHost(), hostCountsBefore).values()));
  }

  void startCommit() {
    IntStream reusedNumbers =
        reusesTerms ? IntStream.of(random.nextInt(committedTermCount)) : IntStream.empty();
    TermBatch terms =
        createTerms(
            "committed",
            IntStream.concat(
                IntStream.range(committedTermCount, committedTermCount + newTermCount),
                reusedNumbers));
    committedTermCount += newTermCount;
    long subject = drawId();
    long[] quads = new long[quadCount * IndexOrder.COLUMN_COUNT];
    for (int index = 0; index < quadCount; index++) {
      int offset = index * IndexOrder.COLUMN_COUNT;
      quads[offset] = subject;
      quads[offset + 1] = drawId();
      quads[offset + 2] = index < terms.getCount() ? Placeholders.create(index) : drawId();
    }
    Transaction transaction = createTransaction(quads, terms);
    boolean internsFirst = random.nextDouble() < separateTermFraction;
    long startNanos = context.getNanoTime();
    Session session = pickSession();
    runningCount++;
    session
        .call(
            "commit",
            gateway ->
                internsFirst
                    ? gateway
                        .getTermResolver()
                        .internTerms(terms)
                        .thenCompose(_ -> gateway.commit(transaction, TIMEOUT))
                    : gateway.commit(transaction, TIMEOUT))
        .whenComplete((_, failure) -> {
          runningCount--;
          if (failure == null) {
            latencyNanos.add(context.getNanoTime() - startNanos);
          } else if (session.isAlive()) {
            failureCount++;
          }
        });
  }

  private Transaction createTransaction(long[] adds, TermBatch terms) {
    if (oldTermCount == 0) {
      return new Transaction(null, "writer", 0, adds, new long[0], terms);
    }
    TermBatchBuilder allTerms = new TermBatchBuilder();
    allTerms.addTerms(terms);
    allTerms.addTerms(createTerms("stored", random.ints(oldTermCount, 0, storedTermCount)));
    long[] oldQuads =
        IntStream.range(terms.getCount(), terms.getCount() + oldTermCount)
            .mapToObj(index ->
                LongStream.of(adds[0], InlineIntegers.createId(0), Placeholders.create(index), 0))
            .flatMapToLong(quad -> quad)
            .toArray();
    return new Transaction(
        null,
        "writer",
        Transaction.CURRENT_SNAPSHOT,
        retractsOldTerms ? adds : Longs.concat(adds, oldQuads),
        retractsOldTerms ? oldQuads : new long[0],
        allTerms.buildView());
  }

  private ClusterStatus waitUntilSettled() {
    for (int attempt = 0; attempt < 500; attempt++) {
      Optional<ClusterStatus> status = simulation.await(context.cluster().requestStatus());
      if (status.filter(context.cluster()::isSettled).isPresent()) {
        return status.get();
      }
      simulation.runFor(Duration.ofMillis(250));
    }
    throw new AssertionError("the cluster did not settle " + simulation);
  }

  /** Prepares a load and leaves it open, which also keeps the balancer from changing ranges. */
  private void spreadRanges(int nodeCount) {
    List<KeySample> samples = new ArrayList<>();
    int sampleCount = 4 * nodeCount;
    for (Keyspace keyspace : List.of(Keyspace.SPO, Keyspace.POS, Keyspace.OSP)) {
      for (int index = 0; index < sampleCount; index++) {
        Key key = new Key(InlineIntegers.createId((long) index * KEY_COUNT / sampleCount), 0, 0, 0);
        samples.add(new KeySample(keyspace, key, ClusterSettings.DEFAULTS.rangeByteLimit() / 4));
      }
    }
    BulkCommits commits = pickSession().getNode().getGateway().getBulkCommits();
    simulation.await(commits.beginLoad(samples, Duration.ZERO).getLoadId());
    waitUntilSettled();
  }

  Session pickSession() {
    return clientMembers.isEmpty()
        ? context.cluster().pickSession()
        : Choices.pick(random, clientMembers).getSession();
  }

  private long drawId() {
    return InlineIntegers.createId(random.nextInt(KEY_COUNT));
  }

  static TermBatch createTerms(String origin, int firstNumber, int count) {
    return createTerms(origin, IntStream.range(firstNumber, firstNumber + count));
  }

  private static TermBatch createTerms(String origin, IntStream numbers) {
    return TermBatch.fromNodes(
        numbers
            .mapToObj(number ->
                NodeFactory.createLiteralString(
                    "a literal, %s as number %d".formatted(origin, number)))
            .toList());
  }

  static Map<String, Long> subtractCounts(Map<String, Long> after, Map<String, Long> before) {
    after.replaceAll((name, count) -> count - before.getOrDefault(name, 0L));
    return after;
  }
}
