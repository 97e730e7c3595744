package org.nunatak.sparql.inference;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.AccountedCache;

/**
 * Finds the schema of a snapshot. It reads one only if neither the recent log nor the replicas rule
 * out that the schema statements differ from those of the newest known snapshot. Thread-safe.
 */
final class SchemaCache {
  private static final int HEAP_DIVISOR = 32;

  /** In a key, stands for the highest timestamp whose schema is known. */
  private static final long NEWEST_TIMESTAMP = -1;

  private record Key(GraphScope graphs, long timestamp) {}

  /**
   * A schema and one timestamp that has it. Two such timestamps prove nothing about those between
   * them, at which an axiom may have been added and then retracted.
   */
  private record Version(Schema schema, long timestamp) {}

  private final Gateway gateway;
  private final AccountedCache<Key, Version> versions;
  private final AtomicLong readCount = new AtomicLong();

  SchemaCache(Gateway gateway) {
    this.gateway = gateway;
    versions =
        new AccountedCache<>(
            gateway.getMemory(),
            "schemas for inference",
            gateway.getMemory().getHeapBytes() / HEAP_DIVISOR,
            (_, version) -> version.schema.getSizeBytes());
  }

  long getReadCount() {
    return readCount.get();
  }

  /** Starts to find the schema in {@code graphs} at {@code timestamp}. Does not block. */
  Lookup startLookup(GraphScope graphs, long timestamp, Deadline deadline) {
    return new Lookup(graphs, timestamp, deadline);
  }

  Schema readSchema(SchemaReader reader, long timestamp, Deadline deadline) {
    return new Schema(
        readCount.incrementAndGet(),
        reader,
        terms -> Futures.await(gateway.getTermResolver().findIds(terms, timestamp), deadline));
  }

  /** The search of one request. */
  final class Lookup {
    private final GraphScope graphs;
    private final long timestamp;
    private final Deadline deadline;
    private final @Nullable Schema candidate;
    private final CompletableFuture<Boolean> confirmation;

    private Lookup(GraphScope graphs, long timestamp, Deadline deadline) {
      this.graphs = graphs;
      this.timestamp = timestamp;
      this.deadline = deadline;
      Version exact = versions.findValue(new Key(graphs, timestamp));
      Version version =
          exact != null ? exact : versions.findValue(new Key(graphs, NEWEST_TIMESTAMP));
      candidate = version == null ? null : version.schema;
      confirmation =
          version == null || version.timestamp == timestamp
              ? CompletableFuture.completedFuture(version != null)
              : compareSnapshots(version);
    }

    /** Returns the cached schema that is being compared with the snapshot's, if there is one. */
    @Nullable Schema getCandidate() {
      return candidate;
    }

    /** Cancels {@code run} once the candidate is refuted. */
    void cancelUnlessConfirmed(Deadline run) {
      var _ =
          confirmation.whenComplete((isConfirmed, failure) -> {
            if (failure != null || !isConfirmed) {
              run.cancel();
            }
          });
    }

    /** Waits for the replicas, and returns whether the candidate is the schema of the snapshot. */
    boolean awaitConfirmation() {
      if (candidate == null || !Futures.await(confirmation, deadline)) {
        return false;
      }
      if (isNewest()) {
        versions.putValue(new Key(graphs, NEWEST_TIMESTAMP), new Version(candidate, timestamp));
      }
      return true;
    }

    /** Returns the candidate if it is confirmed, and otherwise what {@code reader} reads. */
    Schema awaitSchema(SchemaReader reader) {
      if (candidate != null && awaitConfirmation()) {
        return candidate;
      }
      Schema schema = readSchema(reader, timestamp, deadline);
      versions.putValue(
          new Key(graphs, isNewest() ? NEWEST_TIMESTAMP : timestamp),
          new Version(schema, timestamp));
      return schema;
    }

    private boolean isNewest() {
      Version newest = versions.findValue(new Key(graphs, NEWEST_TIMESTAMP));
      return newest == null || timestamp > newest.timestamp;
    }

    private CompletableFuture<Boolean> compareSnapshots(Version version) {
      Schema schema = version.schema;
      if (version.timestamp < timestamp
          && !schema.mayBeChanged(
              gateway.getSnapshotPredictor().findLocalChanges(version.timestamp, timestamp))) {
        return CompletableFuture.completedFuture(true);
      }
      return gateway
          .hasDifferences(
              schema.listPatterns(),
              graphs,
              Math.min(version.timestamp, timestamp),
              Math.max(version.timestamp, timestamp),
              deadline)
          .thenCombine(
              gateway.getTermResolver().findIds(schema.getVocabulary(), timestamp),
              (hasDifferences, ids) -> !hasDifferences && schema.hasVocabularyIds(ids))
          // Compaction may have collected the snapshot of the version. Reading the schema needs
          // only the request's.
          .exceptionally(_ -> false);
    }
  }
}
