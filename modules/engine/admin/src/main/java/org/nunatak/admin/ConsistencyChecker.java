package org.nunatak.admin;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.nunatak.gateway.read.RangeReader;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.WorkAccount;
import org.nunatak.runtime.WorkClass;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.term.IriTemplates;
import org.nunatak.term.TermIds;

/** Verifies index orders, replicas and the lexicon at one snapshot. The nodes do the scanning. */
final class ConsistencyChecker {
  private static final int PROBLEM_LIMIT = 100;

  /** Each task waits for the slowest replica of its range, so a node needs several per core. */
  private static final int TASKS_PER_NODE = 2 * AdminReads.CORE_COUNT;

  private static final int MAX_PARALLELISM = 1024;
  private static final int TERM_BATCHES_PER_READ = 8;

  private final AdminReads reads;
  private final TermReader termReader;
  private final List<Check> runningChecks = new CopyOnWriteArrayList<>();
  private final RangeReader.Operation<Boolean, StatementCheck.Result> statementRead;
  private final RangeReader.Operation<TermCheck.Request, TermCheck.Result> termRead;

  ConsistencyChecker(AdminReads reads, TermReader termReader) {
    this.reads = reads;
    this.termReader = termReader;
    WorkAccount account = reads.getGateway().getBackgroundScheduler().getAccount(WorkClass.CHECK);
    TermCheck termCheck = new TermCheck(reads, account);
    statementRead =
        reads.registerCheck(
            RpcMethod.ofBulk("admin.digestStatements", Boolean.class, StatementCheck.Result.class),
            new StatementCheck(termCheck, account)::digestStatements);
    termRead =
        reads.registerCheck(
            RpcMethod.ofBulk("admin.digestTerms", TermCheck.Request.class, TermCheck.Result.class),
            termCheck::digestTerms);
  }

  CheckReport checkSnapshot(long snapshot, Duration replicaTimeout, Deadline deadline) {
    Check check = new Check(snapshot, replicaTimeout, deadline);
    runningChecks.add(check);
    try {
      return check.run();
    } finally {
      runningChecks.remove(check);
    }
  }

  List<CheckProgress> listChecks() {
    return runningChecks.stream().map(Check::getProgress).toList();
  }

  private final class Check {
    private final long snapshot;
    private final Deadline deadline;
    private final ReplicaPoll poll;
    private final List<String> problems = new ArrayList<>();
    private final Map<Keyspace, Digest> digests = new ConcurrentHashMap<>();
    private final AtomicReference<Digest> namedDigest = new AtomicReference<>(Digest.EMPTY);
    private final AtomicInteger completedTaskCount = new AtomicInteger();
    private final LongAdder verifiedTermCount = new LongAdder();
    private volatile int taskCount;

    Check(long snapshot, Duration replicaTimeout, Deadline deadline) {
      this.snapshot = snapshot;
      this.deadline = deadline;
      poll = new ReplicaPoll(reads, snapshot, replicaTimeout, deadline, this::addProblem);
    }

    CheckProgress getProgress() {
      return new CheckProgress(
          reads.toTimestamp(snapshot),
          completedTaskCount.get(),
          taskCount,
          digests.values().stream().mapToLong(Digest::count).sum(),
          verifiedTermCount.sum(),
          poll.findAwaitedNode());
    }

    CheckReport run() {
      ClusterState cluster = reads.getGateway().getClusterState();
      long[] termCounts = countTermsOfLongestReplicas();
      boolean allowsTemplatedIris = termCounts[0] > IriTemplates.MIN_CUTOFF_INDEX;
      List<Runnable> tasks = new ArrayList<>();
      for (IndexOrder order : IndexOrder.values()) {
        for (Span span : reads.getRangeSpans(Keyspace.of(order))) {
          tasks.add(
              () -> AdminReads.scanSpan(span, part -> checkStatements(part, allowsTemplatedIris)));
        }
      }
      for (int shard = 0; shard < termCounts.length; shard++) {
        Span span = Span.ofShard(shard);
        tasks.add(() -> checkShard(span, termCounts[span.getFirstShard()]));
      }
      taskCount = tasks.size();
      // Neighboring ranges often share their nodes.
      Collections.shuffle(tasks, new SplittableRandom(snapshot));
      AdminReads.runInParallel(
          tasks,
          Math.min(TASKS_PER_NODE * cluster.getNodes().size(), MAX_PARALLELISM),
          task -> {
            task.run();
            completedTaskCount.incrementAndGet();
          });

      Digest subjectDigest = digests.getOrDefault(Keyspace.SPO, Digest.EMPTY);
      for (IndexOrder order : IndexOrder.values()) {
        Digest expected =
            order.includesGraph(IndexOrder.DEFAULT_GRAPH) ? subjectDigest : namedDigest.get();
        Digest actual = digests.getOrDefault(Keyspace.of(order), Digest.EMPTY);
        if (!actual.equals(expected)) {
          addProblem("%s has %s, but SPO implies %s".formatted(order, actual, expected));
        }
      }
      return new CheckReport(
          reads.toTimestamp(snapshot),
          subjectDigest.count(),
          Arrays.stream(termCounts).sum(),
          cluster.getRangeMap().getRanges().size(),
          List.copyOf(problems));
    }

    /**
     * A replica may be ahead of the others, but only by terms that they are about to mint. So each
     * must reach these lengths.
     */
    private long[] countTermsOfLongestReplicas() {
      long[] termCounts = new long[TermIds.SHARD_COUNT];
      for (int shard = 0; shard < termCounts.length; ) {
        deadline.checkActive();
        Span remainder = Span.of(Keyspace.LEXICON, Span.getShardKey(shard), Key.MAX);
        int shardCount = 0;
        for (long[] counts :
            poll.readReplicas(termReader.getCountRead(), remainder, _ -> Empty.INSTANCE).values()) {
          shardCount = counts.length;
          for (int index = 0; index < shardCount; index++) {
            termCounts[shard + index] = Math.max(termCounts[shard + index], counts[index]);
          }
        }
        shard += shardCount;
      }
      return termCounts;
    }

    private Key checkStatements(Span span, boolean allowsTemplatedIris) {
      deadline.checkActive();
      Map<String, StatementCheck.Result> results =
          poll.readReplicas(statementRead, span, isFirst -> isFirst);
      StatementCheck.Result first = results.values().iterator().next();
      if (results.values().stream()
          .anyMatch(result ->
              !result.digest().equals(first.digest()) || !result.end().equals(first.end()))) {
        addProblem(
            "the replicas of %s differ between %s and %s: %s"
                .formatted(span.keyspace(), span.getStart(), first.end(), results));
      }
      for (long id : first.idSamples().unresolvedIds()) {
        addProblem("ID %d in %s has no term".formatted(id, span.keyspace()));
      }
      digests.merge(span.keyspace(), first.digest(), Digest::add);
      if (!allowsTemplatedIris) {
        for (long id : first.idSamples().untemplatedIds()) {
          addProblem("the term of ID %d in %s maps to another ID".formatted(id, span.keyspace()));
        }
      }
      if (span.keyspace() == Keyspace.SPO) {
        namedDigest.accumulateAndGet(first.namedDigest(), Digest::add);
      }
      return first.end();
    }

    private void checkShard(Span span, long termCount) {
      boolean hasBatches =
          reads.getGateway().getTransport().getClusterVersion().getActiveVersion() >= 6;
      for (long index = 0; index < termCount; ) {
        deadline.checkActive();
        TermCheck.Request request =
            new TermCheck.Request(index, termCount, hasBatches ? TERM_BATCHES_PER_READ - 1 : 0);
        Map<String, TermCheck.Result> results = poll.readReplicas(termRead, span, _ -> request);
        Digest digest = results.values().iterator().next().digest();
        if (results.values().stream().anyMatch(result -> !result.digest().equals(digest))) {
          addProblem(
              "the replicas of lexicon shard %d differ after term %d: %s"
                  .formatted(span.getFirstShard(), index, results));
        }
        results.forEach((address, result) -> {
          for (long id : result.ambiguousIds()) {
            addProblem("the term of ID %d maps to another ID on node %s".formatted(id, address));
          }
        });
        index += digest.count();
        verifiedTermCount.add(digest.count());
      }
    }

    private synchronized void addProblem(String problem) {
      if (problems.size() < PROBLEM_LIMIT) {
        problems.add(problem);
      }
    }
  }
}
