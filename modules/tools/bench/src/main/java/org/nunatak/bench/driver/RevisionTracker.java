package org.nunatak.bench.driver;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nunatak.bench.graph.Curation;
import org.nunatak.bench.graph.Shard;
import org.nunatak.bench.http.HttpConnection;
import org.nunatak.bench.http.SelectResult;
import org.nunatak.bench.workload.AnswerRows;

/** What the driver knows about the revision of each protein, by IRI. Thread-safe. */
final class RevisionTracker {
  private static final String REVISIONS_QUERY =
      "SELECT ?protein ?revision WHERE { ?protein <"
          + Curation.REVISION
          + "> ?revision FILTER(?revision > 0) }";

  /** The bounds of one protein's revision. */
  static final class Entry {
    /** The highest revision that was acknowledged or observed. */
    final AtomicLong confirmed = new AtomicLong();

    /** The highest revision that a commit was sent for. */
    volatile long attempted;

    /** Whether a client owns the protein, so that commits never truly conflict. */
    final AtomicBoolean locked = new AtomicBoolean();
  }

  private final Map<String, Entry> entries = new ConcurrentHashMap<>();
  private final Shard shard;

  /** Creates a tracker for a driver that alone commits to the proteins of {@code shard}. */
  RevisionTracker(Shard shard) {
    this.shard = shard;
  }

  /** Reads the revisions that earlier runs left. */
  void initialize(HttpConnection connection) throws IOException {
    fetchRevisions(connection)
        .forEach((iri, revision) -> {
          getEntry(iri).attempted = revision;
          confirmRevision(iri, revision);
        });
  }

  /** Reports each protein whose stored revision is older than an acknowledged commit. */
  void checkDurability(HttpConnection connection, ProblemLog problems) throws IOException {
    Map<String, Long> stored = fetchRevisions(connection);
    entries.forEach((iri, entry) -> {
      long revision = stored.getOrDefault(iri, 0L);
      if (revision < entry.confirmed.get()) {
        problems.addWrongAnswer(
            "final state",
            iri + " has revision " + revision + ", but " + entry.confirmed + " was confirmed");
      }
    });
  }

  private static Map<String, Long> fetchRevisions(HttpConnection connection) throws IOException {
    Map<String, Long> revisions = new HashMap<>();
    for (List<@Nullable Object> row :
        SelectResult.fetch(connection, REVISIONS_QUERY).rows().getRows()) {
      // The minimum exposes a lost retraction.
      revisions.merge(String.valueOf(row.get(0)), AnswerRows.getLong(row, 1), Math::min);
    }
    return revisions;
  }

  boolean isOwned(long protein) {
    return protein % shard.count() == shard.index();
  }

  Entry getEntry(String iri) {
    return entries.computeIfAbsent(iri, key -> new Entry());
  }

  long getConfirmedRevision(String iri) {
    Entry entry = entries.get(iri);
    return entry == null ? 0 : entry.confirmed.get();
  }

  long getLastPossibleRevision(long protein, String iri) {
    Entry entry = entries.get(iri);
    return !isOwned(protein) ? Long.MAX_VALUE : entry == null ? 0 : entry.attempted;
  }

  void confirmRevision(String iri, long revision) {
    if (revision > getConfirmedRevision(iri)) {
      getEntry(iri).confirmed.accumulateAndGet(revision, Math::max);
    }
  }
}
