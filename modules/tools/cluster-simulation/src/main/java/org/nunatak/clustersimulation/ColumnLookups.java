package org.nunatak.clustersimulation;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.stream.Stream;
import org.nunatak.gateway.context.Column;
import org.nunatak.gateway.context.ColumnRead;
import org.nunatak.protocol.Keyspace;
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
    }
  }
}
