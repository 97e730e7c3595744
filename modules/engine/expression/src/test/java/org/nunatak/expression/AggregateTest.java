package org.nunatak.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.sparql.sse.SSE;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AggregateTest {
  private final QueryTerms terms = new SampleTerms().terms;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "SUM; 1 007 '2'^^xsd:int; 10; 0",
        "SUM; 1 0.25 0.0000001; 1.2500001; 0",
        "SUM; 1 'a';; 0",
        "SUM; 99999999999999999999 1; 100000000000000000000; 0",
        "AVG; 1 2; 1.5; 0",
        "MIN; 3 2.5 010; 2.5;",
        "MAX; 3 2.5 010; 010;",
        "MAX; 'b' 'c' <urn:z>; 'c';",
        "SAMPLE; 4 4; 4;",
        "GROUP_CONCAT; 'a'@en 01; 'a 01'; ''"
      })
  void mergesPartialStates(String name, String values, String expected, String expectedIfEmpty) {
    Aggregate aggregate =
        Aggregate.compile(
            QueryFactory.create("SELECT (" + name + "(?v) AS ?r) {}")
                .getAggregators()
                .getFirst()
                .getAggregator());
    Accumulator total = aggregate.newAccumulator(terms);
    for (long id : terms.resolveNodes(Stream.of(values.split(" ")).map(SSE::parseNode).toList())) {
      Accumulator partial = aggregate.newAccumulator(terms);
      partial.add(new int[] {0}, new long[] {id}, 1);
      total.merge(partial, new int[] {1});
    }
    assertThat(total.getResults(2, true))
        .containsExactly(resolveTerm(expectedIfEmpty), resolveTerm(expected));
  }

  private long resolveTerm(String text) {
    return text == null ? 0 : terms.resolveNodes(List.of(SSE.parseNode(text)))[0];
  }
}
