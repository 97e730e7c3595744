package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.datatypes.xsd.XSDDatatype;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.runtime.Deadline;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermIds;

class StoredTermReferenceTest {
  private static final long STORED_ID = 42;

  /** A term of more than twice the limit is not buffered as a whole. */
  @ParameterizedTest
  @CsvSource({"string, 1", "string, 2", "language, 2", "integer, 2", "iri, 2"})
  void replacesAStoredTermAboveTheLimit(String kind, int limitMultiple) throws IOException {
    String text = "1".repeat(limitMultiple * ParseLimits.MAX_TERM_BYTES + 100);
    String object =
        switch (kind) {
          case "string" -> "\"\\t" + text + "\\n\"";
          case "language" -> "\"" + text + "\"@EN";
          case "integer" -> "\"" + text + "x\"^^<" + XSDDatatype.XSDinteger.getURI() + ">";
          default -> "<u:" + text + ">";
        };
    Node node =
        switch (kind) {
          case "string" -> NodeFactory.createLiteralString("\t" + text + "\n");
          case "language" -> NodeFactory.createLiteralLang(text, "en");
          case "integer" -> NodeFactory.createLiteralDT(text + "x", XSDDatatype.XSDinteger);
          default -> NodeFactory.createURI("u:" + text);
        };
    TermBatch stored = TermBatch.fromNodes(List.of(node));

    List<byte[]> terms =
        parseTerms(
            "<u:s> <u:p> " + object + " <u:g> .\n<u:s> <u:p> \"next\" .",
            signature ->
                signature.matchesTerm(stored.data(), 0, stored.getEnd(0))
                    ? STORED_ID
                    : TermIds.UNBOUND);

    assertThat(terms).hasSize(8);
    assertThat(terms.get(2)[0]).isEqualTo(StoredTermReference.TYPE_BYTE);
    assertThat(StoredTermReference.readId(terms.get(2), 0)).isEqualTo(STORED_ID);
    assertThat(terms.get(3)).asString(StandardCharsets.UTF_8).endsWith("u:g");
    assertThat(terms.get(6)).asString(StandardCharsets.UTF_8).endsWith("next");
  }

  @Test
  void refusesATermAboveTheLimitThatTheClusterLacks() {
    String text = "<u:s> <u:p> \"" + "x".repeat(3 * ParseLimits.MAX_TERM_BYTES) + "\" .";

    assertThatThrownBy(() -> parseTerms(text, _ -> TermIds.UNBOUND))
        .hasMessageContaining(ParseLimits.describeLargeTerm(3 * ParseLimits.MAX_TERM_BYTES + 1));
  }

  private static List<byte[]> parseTerms(String text, StoredTermReference.Finder finder)
      throws IOException {
    List<byte[]> terms = new ArrayList<>();
    RdfParser.parseDocument(
        new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
        RdfSource.of("input", RdfFormat.NQUADS, null, null),
        new ParseBudget(Deadline.createUnlimited(), _ -> {}, /* isLoad= */ false),
        batch -> {
          for (int index = 0; index < batch.getCount(); index++) {
            terms.add(batch.copyTerm(index));
          }
        },
        null,
        finder);
    return terms;
  }
}
