package org.nunatak.bench.driver;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.http.HttpResponse;
import org.nunatak.bench.workload.Commit;

/**
 * Commits to Zipf-distributed proteins. One client at a time changes a protein, so every abort is a
 * false one. A client repeats a failed commit, with the same idempotency key, as its next request.
 */
final class CommitStream extends RequestStream {
  private static final int CONFLICT_STATUS = 409;
  private static final int SKEWED_DRAW_LIMIT = 64;

  private record PendingCommit(
      String iri,
      RevisionTracker.Entry entry,
      long newRevision,
      Commit commit,
      String idempotencyKey) {}

  private final LifeScienceGraph graph;

  CommitStream(DriverContext context, StreamSettings settings) {
    super(context, settings);
    graph = context.timeline().getGraph(0);
    long proteinCount = graph.getBaseCount(Kind.PROTEIN) / context.workload().shard().count();
    checkArgument(
        settings.clientCount() <= proteinCount,
        "%s commit clients need as many proteins, but the graph has %s",
        settings.clientCount(),
        proteinCount);
  }

  @Override
  void runClient(int clientIndex, RandomGenerator random) {
    PendingCommit pending = null;
    for (long sendNanos = pacer.awaitSendTime();
        sendNanos != Pacer.FINISHED;
        sendNanos = pacer.awaitSendTime()) {
      PendingCommit current = pending == null ? beginCommit(random) : pending;
      HttpResponse response =
          measureRequest(
              clientIndex,
              current.commit().shapeName(),
              sendNanos,
              connection ->
                  connection.sendUpdate(current.commit().text(), "", current.idempotencyKey()));
      if (response != null && (response.isSuccessful() || response.status() == CONFLICT_STATUS)) {
        if (response.isSuccessful()) {
          context.revisions().confirmRevision(current.iri(), current.newRevision());
        }
        current.entry().locked.set(false);
        pending = null;
      } else {
        pending = current;
      }
    }
  }

  private PendingCommit beginCommit(RandomGenerator random) {
    RevisionTracker revisions = context.revisions();
    for (int attempt = 0; ; attempt++) {
      long protein =
          attempt < SKEWED_DRAW_LIMIT
              ? context.sampler().sampleEntity(Kind.PROTEIN, random)
              : random.nextLong(graph.getBaseCount(Kind.PROTEIN));
      if (!revisions.isOwned(protein)) {
        continue;
      }
      String iri = graph.getIri(Kind.PROTEIN, protein);
      RevisionTracker.Entry entry = revisions.getEntry(iri);
      if (entry.locked.compareAndSet(false, true)) {
        long revision = entry.confirmed.get();
        entry.attempted = revision + 1;
        // The key does not depend on the seed, so that it differs between runs.
        ThreadLocalRandom keySource = ThreadLocalRandom.current();
        String idempotencyKey = new UUID(keySource.nextLong(), keySource.nextLong()).toString();
        return new PendingCommit(
            iri,
            entry,
            revision + 1,
            Commit.create(graph, protein, revision, context.workload().changesDrafts()),
            idempotencyKey);
      }
    }
  }
}
