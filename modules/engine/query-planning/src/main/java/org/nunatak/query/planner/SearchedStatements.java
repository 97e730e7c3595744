package org.nunatak.query.planner;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.query.access.GraphSet;
import org.nunatak.query.access.Prefixes;
import org.nunatak.query.access.RowReader;
import org.nunatak.query.algebra.Operands;
import org.nunatak.query.algebra.Pattern;
import org.nunatak.query.algebra.RankedSearch;
import org.nunatak.query.execution.Bindings;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.term.TermIds;

/**
 * The visible statements among which a {@link RankedSearch} looks.
 *
 * @param properties sorted, distinct IDs, or null for all properties
 */
record SearchedStatements(Bindings bindings, long @Nullable [] properties, GraphSet graphs) {
  private static final int BATCH_ROW_COUNT = 1024;

  static SearchedStatements bindSearch(RankedSearch search, Bindings bindings) {
    GraphSet graphs = bindings.getGraphs(search.graph());
    if (Operands.isConstant(search.graph())) {
      LongStream graph = LongStream.of(bindings.getConstant(search.graph()));
      graphs = GraphSet.of(graph.filter(graphs::containsGraph).toArray(), false);
    }
    long[] properties =
        Arrays.stream(search.properties())
            .mapToLong(bindings::getConstant)
            .filter(id -> !TermIds.isLocal(id))
            .sorted()
            .distinct()
            .toArray();
    return new SearchedStatements(
        bindings, search.properties().length == 0 ? null : properties, graphs);
  }

  long estimateRowCount(Statistics statistics) {
    return (properties == null ? LongStream.of(0) : LongStream.of(properties))
        .map(property ->
            statistics.getRowCount(bindings.source(), new TriplePattern(0, property, 0)))
        .sum();
  }

  /** Returns the number of lookups with which {@link #selectObjects} tests one ID. */
  int countLookupsPerObject() {
    return properties == null ? 1 : properties.length;
  }

  /** Returns those of the sorted, distinct {@code ids} that are the object of a statement. */
  LongSet selectObjects(long[] ids) {
    long[] objects = new long[ids.length * countLookupsPerObject()];
    Arrays.setAll(objects, index -> ids[index % ids.length]);
    long[][] keys = {objects};
    if (properties != null) {
      long[] predicates = new long[objects.length];
      for (int index = 0; index < predicates.length; index++) {
        predicates[index] = properties[index / ids.length];
      }
      keys = new long[][] {predicates, objects};
    }
    Prefixes prefixes = new Prefixes(keys, keys.length, objects.length);
    RowReader reader =
        bindings.source().openReader(properties == null ? IndexOrder.OSP : IndexOrder.POS);
    long[] graphIds = new long[BATCH_ROW_COUNT];
    long[][] columns = new long[IndexOrder.COLUMN_COUNT][];
    columns[Pattern.Quad.GRAPH] = graphIds;
    int[] prefixIndexes = new int[BATCH_ROW_COUNT];

    LongSet selection = new LongOpenHashSet();
    for (int firstIndex = 0; firstIndex < objects.length; firstIndex = prefixIndexes[0] + 1) {
      reader.seekPrefixes(prefixes, firstIndex);
      // The other statements of a selected string that fills a whole batch are skipped.
      do {
        bindings.terms().getDeadline().checkActive();
        int rowCount = reader.readRows(columns, prefixIndexes, BATCH_ROW_COUNT);
        for (int row = 0; row < rowCount; row++) {
          if (graphs.containsGraph(graphIds[row])) {
            selection.add(objects[prefixIndexes[row]]);
          }
        }
        if (rowCount < BATCH_ROW_COUNT) {
          return selection;
        }
      } while (prefixIndexes[0] != prefixIndexes[BATCH_ROW_COUNT - 1]
          || !selection.contains(objects[prefixIndexes[0]]));
    }
    return selection;
  }
}
