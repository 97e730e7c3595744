package org.nunatak.clustersimulation;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.nunatak.gateway.dictionary.TermAttachment;
import org.nunatak.gateway.dictionary.TermAttachments;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.replica.LocalRead;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.StoreException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.read.StoredTermReader;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermIds;

/** Clients that open snapshots and read statements and terms at them. */
final class Readers {
  /** More than the terms of any read of a simulation. */
  private static final int TERM_READ_BYTES = 256 << 10;

  static final Duration TIMEOUT = Duration.ofSeconds(8);

  private static final int DECODED_ROW_COUNT = 3;

  /** Enough for a few reads to make a node copy what it reads. */
  private static final int LOOKUPS_PER_READ = 200;

  private static final int BURST_REQUEST_COUNT = 50;
  private static final Duration BURST_INTERVAL = Duration.ofNanos(250_000);

  private final RunContext context;
  private final Checkers checkers;
  private final TermGenerator vocabulary;
  private final RandomGenerator random;
  private long highestCollectedSnapshot = -1;

  Readers(RunContext context, Checkers checkers, TermGenerator vocabulary) {
    this.context = context;
    this.checkers = checkers;
    this.vocabulary = vocabulary;
    random = context.getRandom();
  }

  CompletableFuture<Snapshot> openSnapshot(Session session) {
    long lowerBound = checkers.monotonicSnapshots().getHighestTimestamp();
    OptionalLong prediction =
        session.getNode().getGateway().getSnapshotPredictor().predictSnapshot();
    return session
        .call("snapshot", gateway -> gateway.openSnapshot(TIMEOUT))
        .thenApply(snapshot -> {
          checkers.monotonicSnapshots().checkSnapshot(session, lowerBound, snapshot.getTimestamp());
          if (prediction.isPresent() && prediction.getAsLong() < snapshot.getTimestamp()) {
            new CompleteChangeWindows(context)
                .checkWindow(session, prediction.getAsLong(), snapshot.getTimestamp());
          }
          return snapshot;
        });
  }

  /** Returns the timestamp of a new snapshot. */
  CompletableFuture<Long> requestTimestamp(Session session) {
    return openSnapshot(session)
        .thenApply(snapshot -> {
          snapshot.close();
          return snapshot.getTimestamp();
        });
  }

  /**
   * Requests snapshots at a rate at which the node batches them, through its relay if it has one.
   */
  CompletableFuture<List<Long>> requestTimestampBurst(Session session) {
    return Futures.collect(
        IntStream.range(0, BURST_REQUEST_COUNT)
            .mapToObj(index ->
                context
                    .delay(BURST_INTERVAL.multipliedBy(index))
                    .thenCompose(_ -> requestTimestamp(session)))
            .toList());
  }

  /** Holds the current snapshot or an earlier one for a while, and reads it in two orders. */
  CompletableFuture<Void> runQuery(Session session) {
    long highestTimestamp = checkers.monotonicSnapshots().getHighestTimestamp();
    long pastTimestamp =
        highestTimestamp - (long) (Math.pow(random.nextDouble(), 3) * highestTimestamp);
    CompletableFuture<Snapshot> opening =
        pastTimestamp == 0 || random.nextInt(4) > 0
            ? openSnapshot(session)
            : recordCollection(
                pastTimestamp,
                session.call(
                    "past snapshot", gateway -> gateway.openSnapshotAt(pastTimestamp, TIMEOUT)));
    return opening.thenCompose(snapshot ->
        recordCollection(
                snapshot.getTimestamp(),
                readSpan(session, snapshot, drawSpan())
                    .thenCompose(_ -> context.delay(Choices.drawDuration(random, 3000)))
                    .thenCompose(_ -> readSpan(session, snapshot, drawSpan())))
            .whenComplete((_, _) -> {
              if (session.isAlive()) {
                snapshot.close();
              }
            }));
  }

  /** Reads the current snapshot once. */
  CompletableFuture<Void> runShortQuery(Session session) {
    return openSnapshot(session)
        .thenCompose(snapshot ->
            readSpan(session, snapshot, drawSpan()).whenComplete((_, _) -> snapshot.close()));
  }

  /** Reads {@code span} from the local replica and through the router, and decodes some rows. */
  CompletableFuture<Void> readSpan(Session session, Snapshot snapshot, Span span) {
    long timestamp = snapshot.getTimestamp();
    return session
        .call(
            "read",
            _ -> {
              checkLocalRead(session, "local read", snapshot.getLocalRead(), span);
              LocalRead copyRead = snapshot.getCopyRead();
              if (copyRead != null) {
                checkLocalRead(session, "read of a copy", copyRead, span);
              }
              // The other half of the nodes keep reading from the replicas.
              boolean isWholeCopyRequested = session.getNode().getGateway().getNodeId() % 2 == 0;
              for (int count = 0; isWholeCopyRequested && count < LOOKUPS_PER_READ; count++) {
                session
                    .getNode()
                    .getGateway()
                    .getReadCopies()
                    .recordLookup(span.keyspace().getOrder(), span.getStart());
              }
              session
                  .getForwardedLookups()
                  .startChain(
                      context, checkers, timestamp, List.of(span, Span.ofAll(Keyspace.POS), span));
              return session.getScan().read(timestamp, List.of(span), _ -> Empty.INSTANCE, TIMEOUT);
            })
        .thenCompose(parts -> {
          checkers.snapshotContents().checkParts(session, timestamp, span, parts);
          List<Key> keys = Quads.toKeys(Choices.pick(random, parts).response());
          long[] ids = Quads.flatten(Choices.pickSeveral(random, keys, DECODED_ROW_COUNT));
          return resolveIds(
              session, timestamp, Arrays.stream(ids).filter(id -> id != TermIds.UNBOUND).toArray());
        });
  }

  private void checkLocalRead(Session session, String kind, LocalRead read, Span span) {
    List<Span> spans = read.getServedSpans().intersect(span);
    if (!spans.isEmpty()) {
      context.recorder().countEvent(kind);
      checkers
          .snapshotContents()
          .checkKeys(
              "a " + kind + " on " + session,
              read.getTimestamp(),
              spans,
              Session.scanSpans(read, spans));
      if (span.keyspace() == Keyspace.SPO) {
        checkStoredTerms(session, read, spans);
      }
    }
  }

  private void checkStoredTerms(Session session, LocalRead read, List<Span> spans) {
    TermAttachments.Builder builder =
        session.getNode().getGateway().getTermResolver().getTermAttachments().startAttachment(read);
    StoredTermReader storedTerms = read.getView().openTermReader();
    for (Key key : Quads.toKeys(Session.scanSpans(read, spans))) {
      builder.addTerm(key, /* isSubject= */ true);
      builder.addTerm(key, /* isSubject= */ false);
      if (storedTerms.copyTerm(key, true, new TermBatchBuilder())) {
        context.recorder().countEvent("stored term");
      }
    }
    TermAttachment attachment = builder.buildAttachment();
    checkers.uniqueTermIds().checkMappings(session, attachment.terms(), attachment.ids());
  }

  /** Decodes {@code ids}, which exist at {@code snapshot}, and looks their terms up again. */
  CompletableFuture<Void> resolveIds(Session session, long snapshot, long[] ids) {
    return session
        .call(
            "decode",
            gateway -> gateway.getTermResolver().getTerms(ids, ids.length, TERM_READ_BYTES))
        .thenCompose(terms -> {
          // The byte limit may end the terms before the IDs.
          int count = terms.getCount();
          checkers.uniqueTermIds().checkMappings(session, terms, Arrays.copyOf(ids, count));
          return session
              .call("lookup", gateway -> gateway.getTermResolver().findIds(terms, snapshot))
              .thenCompose(foundIds -> {
                checkers.uniqueTermIds().checkMappings(session, terms, foundIds);
                return count == ids.length
                    ? CompletableFuture.completedFuture(null)
                    : resolveIds(session, snapshot, Arrays.copyOfRange(ids, count, ids.length));
              });
        });
  }

  /** Checks the refused reads, once the model has caught up with the log. */
  void checkCollectedSnapshots() {
    checkers.snapshotContents().checkCollected(highestCollectedSnapshot);
  }

  private <T> CompletableFuture<T> recordCollection(long snapshot, CompletableFuture<T> read) {
    return read.whenComplete((_, failure) -> {
      if (failure != null
          && StoreException.from(failure).getCode() == StoreException.Code.SNAPSHOT_COLLECTED) {
        highestCollectedSnapshot = Math.max(highestCollectedSnapshot, snapshot);
      }
    });
  }

  private Span drawSpan() {
    IndexOrder order = Choices.pick(random, List.of(IndexOrder.values()));
    TreeSet<Key> bounds = new TreeSet<>(List.of(Key.MIN, Key.MAX));
    vocabulary
        .pickKnownQuads(random.nextInt(6))
        .forEach(quad -> bounds.add(order.getKey(Quads.flatten(List.of(quad)), 0)));
    List<Key> keys = List.copyOf(bounds);
    int index = random.nextInt(keys.size() - 1);
    return Span.of(Keyspace.of(order), keys.get(index), keys.get(index + 1));
  }
}
