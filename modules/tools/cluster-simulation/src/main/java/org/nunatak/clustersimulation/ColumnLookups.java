package org.nunatak.clustersimulation;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Stream;
import org.nunatak.gateway.context.Column;
import org.nunatak.gateway.context.ColumnRead;
import org.nunatak.gateway.context.SnapshotInterval;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.PatternSet;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

/** Reports queries that make nodes copy columns, and checks the columns that a node has. */
record ColumnLookups(RunContext context, Checkers checkers, TermGenerator vocabulary) {
  private static final int PREDICATES_PER_QUERY = 2;

  /** Enough for one read to make some nodes copy the columns. */
  private static final int QUERIES_PER_READ = 100;

  private static final int CALLS_PER_QUERY = 10;

  void recordQueries(Session session) {
    List<Column> columns =
        vocabulary.pickKnownQuads(PREDICATES_PER_QUERY).stream()
            .flatMap(quad ->
                Stream.of(Column.Kind.values())
                    .filter(kind -> kind != Column.Kind.ONE_OBJECT)
                    .map(kind -> new Column(quad.second(), kind)))
            .distinct()
            .sorted()
            .toList();
    long shapeKey = Lists.transform(columns, Column::predicate).hashCode();
    for (int count = 0; count < QUERIES_PER_READ; count++) {
      session
          .getNode()
          .getGateway()
          .getReadCopies()
          .recordQuery(shapeKey, () -> columns, CALLS_PER_QUERY, 0);
    }
  }

  /** Compares each column by subject with the predicate's statements in the model. */
  void checkColumns(Session session, ColumnRead read) {
    for (long predicate : read.subjectPredicates().longStream().sorted().toArray()) {
      long[] rows =
          Session.scanSpans(
              read, List.of(Column.createSpan(Keyspace.of(ColumnRead.PSO_ORDER), predicate)));
      List<Key> keysByObject =
          Quads.toKeys(rows).stream()
              .map(key -> new Key(key.first(), key.third(), key.second(), key.fourth()))
              .sorted()
              .toList();
      context.recorder().countEvent("read of a column");
      checkers
          .snapshotContents()
          .checkKeys(
              "a read of a column on " + session,
              read.getTimestamp(),
              List.of(Column.createSpan(Keyspace.POS, predicate)),
              Quads.flatten(keysByObject));
      checkUnchangedInterval(
          session, PatternSet.WILDCARD, predicate, PatternSet.WILDCARD, read.getTimestamp());
    }
    for (Key quad : vocabulary.pickKnownQuads(PREDICATES_PER_QUERY)) {
      checkUnchangedInterval(
          session, quad.first(), quad.second(), PatternSet.WILDCARD, read.getTimestamp());
      checkUnchangedInterval(
          session, PatternSet.WILDCARD, quad.second(), quad.third(), read.getTimestamp());
    }
  }

  /**
   * Checks that a pattern has the same matches at {@code timestamp} and at both ends of its
   * interval.
   */
  private void checkUnchangedInterval(
      Session session, long subject, long predicate, long object, long timestamp) {
    SnapshotInterval interval =
        session
            .getNode()
            .getGateway()
            .getReadCopies()
            .findUnchangedInterval(
                new long[] {subject, predicate, object, PatternSet.WILDCARD}, timestamp);
    if (interval.first() == interval.last()) {
      return;
    }
    context.recorder().countEvent("unchanged interval");
    Span span =
        subject != PatternSet.WILDCARD
            ? createPairSpan(Keyspace.SPO, subject, predicate)
            : object != PatternSet.WILDCARD
                ? createPairSpan(Keyspace.POS, predicate, object)
                : Column.createSpan(Keyspace.POS, predicate);
    context
        .history()
        .runAt(
            interval.last(),
            () -> {
              long[] keys = Quads.flatten(context.history().listKeys(span, timestamp));
              for (long end : List.of(interval.first(), interval.last())) {
                checkers
                    .snapshotContents()
                    .checkKeys("an unchanged interval on " + session, end, List.of(span), keys);
              }
            });
  }

  private static Span createPairSpan(Keyspace keyspace, long first, long second) {
    return Span.of(keyspace, new Key(first, second, 0, 0), new Key(first, second + 1, 0, 0));
  }
}
