package org.nunatak.sparql.evaluation;

import java.util.HashSet;
import java.util.Set;
import org.nunatak.sparql.results.RowWriter;
import org.nunatak.sparql.results.TermRows;

/**
 * Writes constructed triples and drops repeats. It remembers a bounded number of triples, so a very
 * large result may repeat one, which leaves the graph unchanged.
 */
final class GraphOutput implements QuadTemplate.StatementSink {
  private static final int REMEMBERED_LIMIT = 1 << 18;

  private record Triple(long subject, long predicate, long object) {}

  private final RowWriter writer;
  private final TermRows.Decoder decoder;
  private final Set<Triple> writtenTriples = new HashSet<>();

  GraphOutput(RowWriter writer, TermRows.Decoder decoder) {
    this.writer = writer;
    this.decoder = decoder;
  }

  @Override
  public void acceptStatements(long[] ids, int statementCount) {
    if (writtenTriples.size() > REMEMBERED_LIMIT) {
      writtenTriples.clear();
    }
    long[][] columns = new long[3][statementCount];
    int newCount = 0;
    for (int offset = 0; offset < 3 * statementCount; offset += 3) {
      if (writtenTriples.add(new Triple(ids[offset], ids[offset + 1], ids[offset + 2]))) {
        for (int column = 0; column < 3; column++) {
          columns[column][newCount] = ids[offset + column];
        }
        newCount++;
      }
    }
    writer.writeTriples(columns, newCount, decoder);
  }
}
