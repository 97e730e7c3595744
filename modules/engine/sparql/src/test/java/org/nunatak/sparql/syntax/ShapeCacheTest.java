package org.nunatak.sparql.syntax;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.apache.jena.graph.Node;
import org.apache.jena.shared.PrefixMapping;
import org.apache.jena.sparql.algebra.Algebra;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.sse.SSE;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.NodeMemory;

class ShapeCacheTest {
  private static final String BASE = "http://example.org/base/";
  private static final String PREFIX = "PREFIX : <http://example.org/> ";

  private final ShapeCache<QuerySyntax, QuerySyntax> cache =
      ShapeCache.createForQueries(new NodeMemory(1 << 30), DefaultPrefixes.NONE, syntax -> syntax);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * { %s :p ?o }",
        "SELECT * { ?s :p/:q* %s }",
        "ASK { GRAPH %s { ?s ?p ?o } }",
        "SELECT * { VALUES ?s { %s } }",
        "SELECT * { ?s :p ?o FILTER NOT EXISTS { ?o :q %s } }",
        "SELECT (SUM(IF(?o = %s, 1, 0)) AS ?n) { ?s :p ?o } GROUP BY (?s = 'x')",
        "SELECT * { ?s :p ?o OPTIONAL { ?s :q ?v FILTER(?v != %s) } } ORDER BY (?o = 2) LIMIT 5",
        "SELECT * { VALUES ?s { %s } ?s a :C ; :p/:q|^:r [ :s ?o ] }",
        "SELECT * { ?s :p ?o FILTER(?o = ?s || %s = ?o) }",
        "SELECT * { ?s :p ?o FILTER(<http://www.w3.org/2001/XMLSchema#string>(%s)) }",
        "SELECT * { ?s :p ?o , %s ; a :C , :D }",
        "CONSTRUCT WHERE { %s :p ?o }",
        "DESCRIBE %s"
      })
  void sharesShapeBetweenConstants(String template) {
    QuerySyntax first = findShape(template.formatted(":first")).shape();
    ShapeCache.Match<QuerySyntax> second =
        findShape(template.formatted("<http://example.org/second>"));
    assertThat(second.shape()).isSameAs(first);
    assertThat(second.parameters().getNode(0).getURI()).isEqualTo("http://example.org/second");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ASK { ?s %s ?o }",
        "ASK { ?s a %s }",
        "ASK { :s a :C, %s }",
        "ASK { :s <http://www.w3.org/1999/02/22-rdf-syntax-ns#type> %s }",
        "ASK { :s !%s ?o }",
        "ASK { :s %s+ ?o }",
        "ASK FROM %s { :s ?p ?o }"
      })
  void keepsStructuralConstantsInShape(String template) {
    assertThat(findShape(template.formatted(":second")).shape())
        .isNotSameAs(findShape(template.formatted(":first")).shape());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "SELECT * { :s :p ?o ; :q 1, :o . ?o a :C } # {0, 3, 4}",
        "SELECT * { VALUES ?s { :a :b } ?s :p/:q|:r [ :s :o ] } # {0, 1, 6}",
        "SELECT * { FILTER(?o = :a || :b = ?o) ?s :p :o OPTIONAL { ?s rdf:type :C } } # {0, 1, 3}"
      })
  void recognizesParametersWithoutParsing(String text, String expectedIndexes) {
    assertThat(new TokenizedRequest(text, BASE).getLikelyParameters().toString())
        .isEqualTo(expectedIndexes);
  }

  @Test
  void agreesWithJenaOnRandomConstants() {
    Random random = new Random(1);
    int validCount = 0;
    for (int iteration = 0; iteration < 5000; iteration++) {
      String text =
          PREFIX
              + List.of(
                      "SELECT * { ?s :p %s }",
                      "SELECT * { ?s :p ?o FILTER(?o<%s) }", "SELECT * { ?s :p%s. }")
                  .get(iteration % 3)
                  .formatted(RandomTokens.generateText(random));
      String expected =
          RandomTokens.parseOrNull(() ->
              formatPattern(
                  Algebra.compile(
                      JenaParser.parseQuery(
                          text,
                          BASE,
                          DefaultPrefixes.NONE,
                          ParsedSize.createForIris(text.length(), _ -> {})))));
      String actual =
          RandomTokens.parseOrNull(
              () -> substituteParameters(cache.findShape(text, BASE, Deadline.createUnlimited())));
      assertThat(actual).as(text).isEqualTo(expected);
      validCount += expected == null ? 0 : 1;
    }
    assertThat(validCount).isGreaterThan(250);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT * {\\n  ?s ?p }|line 2, column 9", "SELECT * {\\r\\n?s x:p ?o }|line 2, column 4",
        "SELECT * {\\n?s ?p \"a }|line 2, column", "SELECT * { ?s ?p '\\uZZZZ' }|line 1, column",
        "SELECT ?s { ?s ?p ?o } GROUP BY ?p|Non-group key"
      })
  void reportsPositionOfError(String text, String expectedMessage) {
    assertThatThrownBy(() ->
            cache.findShape(
                text.replace("\\n", "\n").replace("\\r", "\r"), BASE, Deadline.createUnlimited()))
        .isInstanceOfSatisfying(
            StoreException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(StoreException.Code.INVALID_INPUT))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesDeepNesting() {
    assertThatThrownBy(() -> findShape("ASK " + "{".repeat(200) + "}".repeat(200)))
        .hasMessageContaining("nesting limit of 128");
  }

  private ShapeCache.Match<QuerySyntax> findShape(String text) {
    return cache.findShape(PREFIX + text, BASE, Deadline.createUnlimited());
  }

  private static String substituteParameters(ShapeCache.Match<QuerySyntax> match) {
    String pattern = formatPattern(match.shape().pattern());
    for (int index = match.parameters().getCount() - 1; index >= 0; index--) {
      Node value = match.parameters().getNode(index);
      pattern =
          pattern.replace(
              match.shape().parameters().get(index).toString(),
              SSE.str(value, PrefixMapping.Factory.create()));
    }
    return pattern;
  }

  private static String formatPattern(Op pattern) {
    return pattern.toString();
  }
}
