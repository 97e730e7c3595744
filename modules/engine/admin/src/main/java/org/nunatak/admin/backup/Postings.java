package org.nunatak.admin.backup;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.nunatak.admin.ArchivedHistory;
import org.nunatak.admin.ChangeFeed.Window;
import org.nunatak.protocol.Attribution;
import org.nunatak.protocol.PatternSet;
import org.nunatak.storage.key.Key;
import org.nunatak.storage.key.KeyInterval;
import org.nunatak.storage.segment.SegmentEncoder;

/**
 * The rows of the {@link HistoryIndex}. Each says that a record has a change with some value:
 * (kind, value, sequence, 0). For {@link #POSITION}, it is (kind, through, sequence, after).
 */
final class Postings {
  private static final long POSITION = 0;
  private static final long GRAPH = 1;
  private static final long USER = 2;
  private static final long PREDICATE = 3;
  private static final long SUBJECT = 4;

  /** The value that matches every lookup of its kind. */
  private static final long ANY = ArchivedHistory.GraphCount.OTHER_GRAPHS;

  /**
   * A larger record, as of a load, matches every subject. Its frames are sorted by subject, so a
   * lookup reads one of them.
   */
  private static final int INDEXED_ROW_LIMIT = 1 << 20;

  /** Reads the postings in ascending, disjoint intervals. */
  @FunctionalInterface
  interface Source {
    void scanPostings(List<KeyInterval> intervals, Consumer<Key> consumer);
  }

  private Postings() {}

  /** Returns the postings of a record as a segment. */
  static byte[] encodePostings(long sequence, ArchivedRound round) {
    SegmentEncoder encoder = new SegmentEncoder();
    List<ArchivedHistory.GraphCount> counts = round.listCounts();
    if (counts.isEmpty()) {
      return encoder.finish();
    }
    Window window = round.getWindow();
    encoder.add(POSITION, window.through(), sequence, window.after(), false);
    counts.stream()
        .mapToLong(ArchivedHistory.GraphCount::graphId)
        .sorted()
        .forEach(graphId -> encoder.add(GRAPH, graphId, sequence, 0, false));
    counts.stream()
        .map(count -> round.findAttribution(count.position()))
        .filter(Objects::nonNull)
        .map(Attribution::user)
        .distinct()
        .mapToLong(Postings::hashUser)
        .sorted()
        .forEach(hash -> encoder.add(USER, hash, sequence, 0, false));
    Arrays.stream(round.getPredicateIds())
        .forEach(id -> encoder.add(PREDICATE, id, sequence, 0, false));
    if (round.getRowCount() > INDEXED_ROW_LIMIT) {
      encoder.add(SUBJECT, ANY, sequence, 0, false);
    } else {
      // The encoder omits repeated rows.
      round.scanChanges(
          KeyInterval.ALL,
          () -> window,
          /* isNet= */ false,
          change -> encoder.add(SUBJECT, change.quad().first(), sequence, 0, false));
    }
    return encoder.finish();
  }

  /**
   * Returns, in ascending order, the sequences of the records that may have a change that {@code
   * query} selects.
   *
   * @param sourceWindow the positions of all records of {@code source}
   */
  static List<Long> findSequences(Source source, Window sourceWindow, ArchivedHistory.Query query) {
    List<Supplier<LongSet>> lookups = new ArrayList<>();
    long[] subjectIds = query.subjectIds();
    if (subjectIds != null) {
      lookups.add(() -> findValues(source, SUBJECT, subjectIds));
    }
    if (query.predicateId() != PatternSet.WILDCARD) {
      lookups.add(() -> findValues(source, PREDICATE, query.predicateId()));
    }
    String user = query.user();
    if (user != null) {
      lookups.add(() -> findValues(source, USER, hashUser(user)));
    }
    LongPredicate graphFilter = query.graphFilter();
    long[] graphIds = query.graphIds();
    if (graphIds != null) {
      lookups.add(() -> findValues(source, GRAPH, graphIds));
    } else if (graphFilter != null && query.subjectIds() == null) {
      lookups.add(() ->
          findRows(
              source,
              List.of(createInterval(GRAPH, 0, ANY)),
              row -> row.second() == ANY || graphFilter.test(row.second())));
    }
    Window window = sourceWindow.intersect(query.window());
    if (window.isEmpty()) {
      return List.of();
    }
    if (lookups.isEmpty() || !window.equals(sourceWindow)) {
      lookups.add(() ->
          findRows(
              source,
              List.of(createInterval(POSITION, window.after() + 1, ANY)),
              row -> row.fourth() < window.through()));
    }
    LongSet sequences = lookups.removeFirst().get();
    while (!lookups.isEmpty() && !sequences.isEmpty()) {
      sequences.retainAll(lookups.removeFirst().get());
    }
    return sequences.longStream().sorted().boxed().toList();
  }

  private static LongSet findValues(Source source, long kind, long... values) {
    return findRows(
        source,
        LongStream.concat(Arrays.stream(values), LongStream.of(ANY))
            .mapToObj(value -> createInterval(kind, value, value))
            .toList(),
        _ -> true);
  }

  private static LongSet findRows(
      Source source, List<KeyInterval> intervals, Predicate<Key> filter) {
    LongSet sequences = new LongOpenHashSet();
    source.scanPostings(
        intervals,
        row -> {
          if (!sequences.contains(row.third()) && filter.test(row)) {
            sequences.add(row.third());
          }
        });
    return sequences;
  }

  private static KeyInterval createInterval(long kind, long firstValue, long lastValue) {
    return new KeyInterval(
        new Key(kind, firstValue, 0, 0), new Key(kind, lastValue, Long.MAX_VALUE, 0));
  }

  /** A collision only adds candidates. */
  private static long hashUser(String user) {
    return Integer.toUnsignedLong(user.hashCode());
  }
}
