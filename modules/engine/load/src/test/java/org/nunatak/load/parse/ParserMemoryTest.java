package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nunatak.load.ParsedQuads.parse;

import com.ctc.wstx.sr.BasicStreamReader;
import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.stream.XMLStreamException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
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

  private static long measureAllocatedBytes(Runnable action) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    action.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static String joinItems(int itemCount, String template, String separator) {
    return IntStream.range(0, itemCount)
        .mapToObj(index -> template.formatted(index, index + 1))
        .collect(Collectors.joining(separator));
  }

  @Test
  void doesNotExpandAllXmlAttributesAtOnce() {
    // The last attribute is an error, so no statement is reached.
    String property =
        "<u:p xmlns:h='u:%s' %s r:li=''/>"
            .formatted("x".repeat(100_000), joinItems(2000, "h:p%d=''", " "));
    Runnable action =
        () ->
            assertThatThrownBy(() -> parse(RdfFormat.RDF_XML, createXmlDocument(property)))
                .hasMessageContaining("rdf:li is not allowed");
    assertThat(measureAllocatedBytes(action)).isLessThan(100_000_000);
  }

  @Test
  void doesNotSplitALongLanguageTag() {
    String template = "<u:s> <u:p> 'a'@A%s .";
    long unsplitBytes =
        measureAllocatedBytes(
            () -> parse(RdfFormat.TURTLE, template.formatted("aa".repeat(1_000_000))));
    String subtags = "-a".repeat(1_000_000);
    Runnable action =
        () ->
            assertThat(
                    parse(RdfFormat.TURTLE, template.formatted(subtags))
                        .getFirst()
                        .getObject()
                        .getLiteralLanguage())
                .isEqualTo("a" + subtags);
    assertThat(measureAllocatedBytes(action)).isLessThan(unsplitBytes + 20_000_000);
  }

  static List<String> listGrowingContexts() {
    String suffix = "x".repeat(240) + "/";
    return List.of(
        "'@context': [{'@vocab': 'u:'}" + (",{'@vocab': '" + suffix + "'}").repeat(5000) + "]",
        "'@context': [{'@base': 'u:/'}" + (",{'@base': '" + suffix + "'}").repeat(5000) + "]",
        "'@context': {'a0': 'u:/', "
            + joinItems(5000, "'a%2$d': 'a%1$d:" + suffix + "'", ",")
            + "}",
        "'@context': [{'a': 'u:/'}" + (",{'b': 'a:" + suffix + "'},{'a': 'b'}").repeat(5000) + "]",
        "'@context': {'@vocab': 'u:', 'T': {'@context': {'@vocab': '%s'}}}, '@type': [%s'T']"
            .formatted(suffix, "'T',".repeat(5000)));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listGrowingContexts")
  void limitsContextIrisThatExtendEachOther(String entries) {
    assertThatThrownBy(() -> readJson("{" + entries + "}")).hasMessageContaining("expanded bytes");
  }

  @Test
  void countsTheBaseOfAJsonLdDocumentTowardItsExpansion() throws IOException {
    String document = "[%s]".formatted(joinItems(NAME_COUNT, "{'@id': 's%d'}", ","));
    String longBase =
        "u:/" + "x".repeat(ParseLimits.MAX_JSON_LD_EXPANSION_BYTES / NAME_COUNT) + "/";

    readJson(document, "u:/short/");
    assertThatThrownBy(() -> readJson(document, longBase))
        .hasMessageContaining("expanded bytes")
        .hasFieldOrPropertyWithValue("code", StoreException.Code.LIMIT_EXCEEDED);
  }

  static List<String> listExpandingMaps() {
    int length = ParseLimits.MAX_JSON_LD_EXPANSION_BYTES / NAME_COUNT;
    String key = "A".repeat(length + 1);
    String template = "{'@context': {'p': {'@id': 'u:p', '@container': %s}}, 'p': {'%s': [%s]}}";
    String nodes = joinItems(NAME_COUNT, "{}", ",");
    return List.of(
        template.formatted("'@id'", key, nodes),
        template.formatted("['@id', '@set']", key, "{'@set': [" + nodes + "]}"),
        template.formatted("'@index', '@index': 'u:q'", key, nodes),
        template.formatted("'@language'", key, joinItems(NAME_COUNT, "'a'", ",")),
        template.formatted("'@index', '@index': '" + "\u00a0".repeat(length / 2) + "'", "k", nodes),
        "{'@context': {'u:p': {'@container': '@index'}, 'u:T': {'@context': {'@vocab': '%s'}}}, 'u:p': {'@context': {'@type': [%s]}}}"
            .formatted("x".repeat(240), joinItems(5000, "'u:T'", ",")));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listExpandingMaps")
  void limitsWhatAMapAddsToEachValue(String document) {
    assertThatThrownBy(() -> readJson(document)).hasMessageContaining("expanded bytes");
  }

  @Test
  void doesNotAddUpTheContextsOfSiblings() {
    String node =
        "{'@context': {'@base': 'directory/', '@vocab': 'terms/', 'b': 'a:part/'}, '@id': 's%d', 'b:p': 1, 'q': 2}";
    String document =
        "{'@context': {'@base': 'u:/', '@vocab': 'u:/', 'a': 'u:/'}, '@graph': [%s]}"
            .formatted(joinItems(10_000, node, ","));
    assertThat(parse(RdfFormat.JSON_LD, document.replace('\'', '"'))).hasSize(20_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"@base", "@vocab"})
  void countsOnlyTermsWithAScopedContextAsTypes(String keyword) {
    String document =
        "{'@context': {'@base': 'u:/', '@vocab': 'u:/', 'p': {'@context': {'%s': 'directory/'}}}, 'p': [%s]}"
            .formatted(keyword, joinItems(NAME_COUNT, "'v%d'", ","));
    assertThat(parse(RdfFormat.JSON_LD, document.replace('\'', '"'))).hasSize(NAME_COUNT);
  }

  @Test
  void refusesADirectionAfterALongLanguageTag() {
    assertThatThrownBy(
            () -> parse(RdfFormat.TURTLE, "<u:s> <u:p> 'a'@" + "a".repeat(2000) + "--ltr ."))
        .isInstanceOf(StoreException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"@graph", "@index', '@index': 'u:i"})
  void countsWrappedValuesTwice(String container) throws IOException {
    String template =
        "{'r': ["
            + "1,".repeat(ParseLimits.MAX_JSON_LD_VALUES / 2)
            + "1], '@context': {'r': {'@id': 'u:p', '@container': '%s'}}}";
    readJson(template.formatted("@set"));
    assertThatThrownBy(() -> readJson(template.formatted(container)))
        .hasMessageContaining("count twice");
  }

  private static void readJson(String document) throws IOException {
    readJson(document, null);
  }

  private static void readJson(String document, String baseIri) throws IOException {
    byte[] bytes = document.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    new JsonReader(
            new ByteArrayInputStream(bytes),
            RdfSource.of("input", RdfFormat.JSON_LD, baseIri, null))
        .readDocument();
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
