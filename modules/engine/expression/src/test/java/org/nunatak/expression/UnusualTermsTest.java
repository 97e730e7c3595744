package org.nunatak.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.util.ExprUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.MemoryDictionary;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermBatchBuilder;
import org.nunatak.term.TermBytes;
import org.nunatak.term.TermDictionary;
import org.nunatak.term.TermIds;
import org.nunatak.term.XsdType;

/** A stored term that Jena cannot interpret gives an expression error at most, never a failure. */
class UnusualTermsTest {
  private static final String RDF = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";
  private static final List<Var> VARIABLES = List.of(Var.alloc("a"), Var.alloc("b"));
  private static final List<String> LEXICAL_FORMS =
      List.of(
          "",
          " 1 ",
          "1",
          "[1, ",
          "[1]",
          "<a",
          "+INF",
          "1e999",
          "P1Y",
          "PT1E",
          "24:00:00",
          "--02-30",
          "0000-01-01",
          "-0001-02-29T00:00:00Z",
          "99999999999-01-01T00:00:00",
          "2016-12-31T23:59:60Z");
  private static final List<String> DATATYPES =
      Stream.concat(
              Stream.of(
                  RDF + "langString",
                  RDF + "dirLangString",
                  RDF + "XMLLiteral",
                  RDF + "JSON",
                  "http://w3id.org/awslabs/neptune/SPARQL-CDTs/List",
                  ""),
              Stream.of(
                      "int",
                      "double",
                      "decimal",
                      "boolean",
                      "date",
                      "dateTime",
                      "time",
                      "gMonthDay",
                      "duration",
                      "token",
                      "hexBinary")
                  .map(XsdType.NAMESPACE::concat))
          .toList();

  private final TermDictionary dictionary = new MemoryDictionary();
  private final QueryTerms terms =
      new QueryTerms(dictionary, 0, new Deadline(Duration.ofMinutes(5)));
  private final long[] ids = dictionary.internTerms(createTerms());

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?a = ?b",
        "?a < ?b",
        "?a - ?b",
        "!?a",
        "xsd:string(?a)",
        "YEAR(?a)",
        "STRDT(STR(?a), DATATYPE(?b)) > ?b",
        "STRLANG(STR(?a), STR(?b)) < ?b",
        "IRI(STR(?a))"
      })
  void evaluatesEveryPair(String text) {
    Expression expression =
        Expression.compile(ExprUtils.parse("COALESCE(" + text + ", 0)"), VARIABLES::indexOf);
    long[] results = new long[ids.length];
    for (int shift : new int[] {0, 1, 2, 5, LEXICAL_FORMS.size(), LEXICAL_FORMS.size() + 1}) {
      long[] others =
          IntStream.range(0, ids.length)
              .mapToLong(row -> ids[(row + shift) % ids.length])
              .toArray();
      expression.evaluate(new long[][] {ids, others}, ids.length, results, terms, true);
      assertThat(results).doesNotContain(TermIds.UNBOUND);
    }
  }

  @Test
  void sortsEveryTerm() {
    List<byte[]> keys = new ArrayList<>();
    TermOrder.visitKeys(
        terms, ids, ids.length, TermOrder.Criterion.TERM, (key, _) -> keys.add(key));
    assertThat(keys).hasSize(ids.length).allMatch(key -> key.length > 0);
  }

  private static TermBatch createTerms() {
    TermBatchBuilder builder = new TermBatchBuilder();
    for (String datatype : DATATYPES) {
      byte[] iri = datatype.getBytes(StandardCharsets.UTF_8);
      LEXICAL_FORMS.forEach(
          form -> startLiteral(builder, form).finishTypedLiteral(iri, 0, iri.length));
    }
    for (String language : List.of("a-1-", "waytoolongforatag")) {
      byte[] tag = language.getBytes(StandardCharsets.UTF_8);
      startLiteral(builder, "a").finishLanguageString(tag, 0, tag.length);
    }
    return builder.build();
  }

  private static TermBatchBuilder startLiteral(TermBatchBuilder builder, String lexicalForm) {
    byte[] text = lexicalForm.getBytes(StandardCharsets.UTF_8);
    return builder.appendByte(TermBytes.STRING).appendBytes(text, 0, text.length);
  }
}
