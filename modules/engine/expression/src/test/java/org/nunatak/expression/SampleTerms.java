package org.nunatak.expression;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.sse.SSE;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.MemoryDictionary;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermDictionary;

/** Terms of every encoding, half of them in the dictionary and half local to the query. */
final class SampleTerms {
  private static final String TERMS =
      """
      <http://example.org/a> <http://example.org/item7> <http://example.org/item10> '' 'a' 'Ab' 'abc'
      'Äb' 'b'@en 'Ab'@en 'ab'@en-US 'a'@de '7' 0 1 -1 7 007 +7 144115188075855871 99999999999999999999
      '7'^^xsd:int '07'^^xsd:byte '300'^^xsd:byte 'x'^^xsd:integer 0.0 0.1 1.0 1.50 -2.25 7.0000001
      9999999999.999999 0.12345678901234567e0 2.5 2.5e0 '0.30000000000000004' 0.1e0 1.0E0 7e0 15E1 -1.5e-03 'INF'^^xsd:double '0.1'^^xsd:float '7'^^xsd:float
      true false '1'^^xsd:boolean '2020-01-01'^^xsd:date '2020-01-01Z'^^xsd:date
      '2020-01-05+14:00'^^xsd:date '2020-01-03T00:00:00'^^xsd:dateTime '2020-01-01T00:00:00Z'^^xsd:dateTime
      '2020-01-01T01:00:00+01:00'^^xsd:dateTime '2021-06-05T10:00:00.1234Z'^^xsd:dateTime
      '2020-03-01T23:45:00.5-05:00'^^xsd:dateTime '2020'^^xsd:gYear 'a'^^<http://example.org/type> 'b'^^<http://example.org/type>
      """;

  final List<Node> nodes = Stream.of(TERMS.strip().split("\\s+")).map(SSE::parseNode).toList();
  final QueryTerms terms;
  final long[] ids;

  SampleTerms() {
    TermDictionary dictionary = new LimitedDictionary(new MemoryDictionary());
    dictionary.internTerms(
        TermBatch.fromNodes(
            IntStream.range(0, nodes.size() / 2).mapToObj(index -> nodes.get(2 * index)).toList()));
    terms = new QueryTerms(dictionary, 0, new Deadline(Duration.ofMinutes(5)));
    ids = terms.resolveNodes(nodes);
  }

  /** Returns a prefix of a large batch, as the lexicon does when terms are long. */
  private record LimitedDictionary(TermDictionary dictionary) implements TermDictionary {
    @Override
    public long[] findIds(TermBatch terms, long snapshot) {
      return dictionary.findIds(terms, snapshot);
    }

    @Override
    public long[] internTerms(TermBatch terms) {
      return dictionary.internTerms(terms);
    }

    @Override
    public TermBatch getTerms(long[] ids, int count, int byteLimit) {
      return dictionary.getTerms(ids, Math.min(count, 200), byteLimit);
    }
  }

  /** Returns two columns that hold every pair of terms. */
  long[][] createPairs() {
    long[][] columns = new long[2][ids.length * ids.length];
    Arrays.setAll(columns[0], row -> ids[row / ids.length]);
    Arrays.setAll(columns[1], row -> ids[row % ids.length]);
    return columns;
  }
}
