package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nunatak.load.ParsedQuads.parse;

import com.ctc.wstx.sr.BasicStreamReader;
import java.io.StringReader;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.stream.XMLStreamException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.StoreException;

/** Documents whose statements are each within the limits, but make a parser retain far more. */
class ParserMemoryTest {
  private static final int LEVEL_COUNT = 40;
  private static final String LONG_IRI = "u:" + "x".repeat(ParseLimits.MAX_STATEMENT_BYTES / 32);
  private static final int NAME_COUNT = 50_000;

  private static String createXmlDocument(String properties) {
    return "<r:Description xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns:u='u:'>"
        + properties
        + "</r:Description>";
  }

  private static String createDistinctProperties() {
    return IntStream.range(0, NAME_COUNT)
        .mapToObj(index -> "<u:p" + index + " xml:lang='en'/>")
        .collect(Collectors.joining());
  }

  private static void assertLimitError(RdfFormat format, String document, String message) {
    assertThatThrownBy(() -> parse(format, document))
        .hasMessageContaining(message)
        .hasFieldOrPropertyWithValue("code", StoreException.Code.LIMIT_EXCEEDED);
  }

  @Test
  void refusesAnXmlLiteralWhileItExpands() {
    String property =
        "<u:p r:parseType='Literal' xmlns:h='%s'>%s</u:p>".formatted(LONG_IRI, "<h:a/>".repeat(20));
    assertLimitError(RdfFormat.RDF_XML, createXmlDocument(property), "an XML literal exceeds");
  }

  @Test
  void escapesAnXmlLiteralAcrossChunks() {
    String content = "&gt;😀".repeat(20_000);
    String document = createXmlDocument("<u:p r:parseType='Literal'>" + content + "</u:p>");
    assertThat(parse(RdfFormat.RDF_XML, document).getFirst().getObject().getLiteralLexicalForm())
        .isEqualTo(content);
  }

  @Test
  void evictsXmlNames() throws XMLStreamException {
    StringReader input = new StringReader(createXmlDocument(createDistinctProperties()));
    BasicStreamReader reader =
        (BasicStreamReader) XmlEntityGuard.createFactory().createXMLStreamReader(input);
    while (reader.hasNext()) {
      reader.next();
    }
    assertThat(reader.getConfig().getSymbols().size()).isBetween(1, NAME_COUNT / 2);
  }

  @Test
  void resolvesPrefixesAndDetectsDuplicateAttributesAfterEviction() {
    String properties = createDistinctProperties();
    assertThat(parse(RdfFormat.RDF_XML, createXmlDocument(properties)))
        .hasSize(NAME_COUNT)
        .allMatch(quad -> quad.getObject().getLiteralLanguage().equals("en"));
    assertThatThrownBy(
            () -> parse(RdfFormat.RDF_XML, createXmlDocument(properties + "<u:p u:a='' u:a=''/>")))
        .hasMessageContaining("Duplicate attribute");
  }

  @ParameterizedTest
  @ValueSource(strings = {"r:about", "xmlns:h", "xml:lang"})
  void limitsTheAttributesOfOpenElements(String attribute) {
    String start = "<u:p><u:T %s='%s'>".formatted(attribute, LONG_IRI);
    String end = "</u:T></u:p>";
    assertLimitError(
        RdfFormat.RDF_XML,
        createXmlDocument(start.repeat(LEVEL_COUNT) + end.repeat(LEVEL_COUNT)),
        "open levels");
    assertThat(parse(RdfFormat.RDF_XML, createXmlDocument((start + end).repeat(LEVEL_COUNT))))
        .hasSize(2 * LEVEL_COUNT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[ <u:a> 1; <%s> ", "[ %s 1, "})
  void limitsThePredicatesOfOpenBrackets(String template) {
    String prefix = "@prefix u: <u:> . u:s u:p ";
    String start = template.formatted(LONG_IRI);
    assertLimitError(
        RdfFormat.TURTLE,
        prefix + start.repeat(LEVEL_COUNT) + "2" + "]".repeat(LEVEL_COUNT) + " .",
        "open levels");
    assertThat(parse(RdfFormat.TURTLE, prefix + (start + "2], ").repeat(LEVEL_COUNT) + "3 ."))
        .hasSize(3 * LEVEL_COUNT + 1);
  }
}
