package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.riot.Lang;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.load.ParsedQuads;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.term.IriSyntax;

/** The documents are written with single quotes. */
class JsonLdParserTest {
  private static final String BASE = "http://example.org/a%20b/file";

  private static String toJson(String text) {
    return text.replace('\'', '"');
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'@id': 'a', '@type': ['u:C', '_:t'], 'u:p': [true, 1, 2.0, -5.3, 1e21, 'x y', {'@id': '_:t'}]}",
        "{'@context': {'@vocab': 'u:', '@language': 'en-GB'}, 'p': {'q': 'x'}, 'r': null}",
        "{'@graph': [{'@id': 'u:g', '@graph': {'u:p': 1}, 'u:q': 2}, {'u:r': 3}]}",
        "{'@id': 'u:s', 'u:p': [{'@list': [1, {'@list': []}, {'u:q': 2}]}, {'@list': []}]}",
        "{'@id': 'u:s', '@reverse': {'u:p': [{'@id': 'u:t', 'u:q': 1}]}, '@included': [{'u:r': 2}]}",
        "{'@context': {'j': {'@id': 'u:j', '@type': '@json'}}, 'j': {'b c': [1.0, null, 'x|y\\n'], 'a': {}}}",
        "{'@context': {'l': {'@id': 'u:l', '@container': '@language'}}, 'l': {'de': 'a', '@none': 'b'}}",
        "{'@context': {'d': {'@id': 'u:d', '@type': 'http://www.w3.org/2001/XMLSchema#double'}}, 'd': [0, 5, '1']}",
        "{'@context': {'@base': 'http://other/a/', '@vocab': '#'}, '@id': '../b', 'p': {'@id': ''}}",
        "{'@context': {'a b': 'u:p', 'i': {'@id': 'u:i', '@container': '@index'}}, 'a b': 1, 'i': {'k': 2}}",
        "{'u:p': '\\uF700\\uF720\\uF780 \\u00A0#a#b%41'}",
        "{'@context': {'u:i': {'@container': '@index'}, 'u:t': {'@container': '@type'}}, 'u:i': {'a': [1, 2], 'b': 3}, 'u:t': {'u:C': [{}, {'@type': 'u:D'}]}}",
        "{'@context': {'t': '@type', 'i': '@included'}, '@type': ['u:C'], 't': 'u:D', '@included': [{'u:p': 1}], 'i': [{'u:p': 2}]}",
        "[]"
      })
  void agreesWithJena(String document) {
    ParsedQuads.assertAgreesWithJena(
        RdfFormat.JSON_LD, Lang.JSONLD, "http://example.org/file", toJson(document));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '→',
      quoteCharacter = '`',
      textBlock =
          """
          {'@id': '_:a', 'u:p': 1} {'@id': '_:a', 'u:p': 2} → [] <u:p> 1 . [] <u:p> 2 .
          {'u:p': {'@value': 'x', '@language': 'zh-classical'}} → [] <u:p> 'x'@zh-classical .
          {'@id': 'c%2Fd|e#f#g', 'u:p': 1} → <http://example.org/a%20b/c%2Fd|e#f#g> <u:p> 1 .
          {'@context': {'@base': 'u:/x/'}, '@id': 'c%2F[d]', 'u:p': 1} → <u:/x/c%2F[d]> <u:p> 1 .
          {'@id': '#a:b', 'u:p': 1, 'u:p': 1} → <http://example.org/a%20b/file#a:b> <u:p> 1 .
          {'@context': {'@base': 'u://h/o#', '@vocab': ''}, '@id': '', 'p': 1} → <u://h/o> <u://h/op> 1 .
          {'u:p': {'@type': '@json', '@value': {'@base': 'u://h#f'}}} → [] <u:p> '{"@base":"u://h#f"}'^^<http://www.w3.org/1999/02/22-rdf-syntax-ns#JSON> .
          {'@context': {'a': 'u://h#b#', 'b': 'u://h/['}, 'a:p': {'@id': 'b:o]'}} → [] <u://h#b#p> <u://h/[o]> .
          {'@context': {'@base': 'u://[::1]'}, '@id': 'a', 'u:p': 'x]'} → <u://[::1]/a> <u:p> 'x]' .
          {'@context': {'g': '@graph'}, 'g': [null, {'@context': {'g': 'u:p'}, 'g': 1}]} → [] <u:p> 1 .
          {'@context': {'@vocab': 'u:', 'p': {'@context': {'v': '@value'}}}, 'v': 5, 'p': {'v': 'x'}} → [] <u:v> 5; <u:p> 'x' .
          [{'@context': {'@vocab': 'u:'}, 'l': [true]}, {'@context': {'l': '@list'}, 'u:p': {'l': []}}] → [] <u:l> true . [] <u:p> () .
          {'@context': {'g': '@graph'}, 'g': [{'@context': [null, {'@vocab': 'u:'}], 'g': 'x'}]} → [] <u:g> 'x' .
          {'@context': {'g': '@graph', 'u:p': {'@container': '@index'}}, 'u:p': {'g': 'x'}} → [] <u:p> 'x' .
          {'@context': {'t': '@type', 'u:p': {'@container': '@index'}}, 'u:p': {'t': '@name'}} → [] <u:p> '@name' .
          {'@context': {'t': '@type', 'k': '@type'}, '@type': 'u:A', 't': ['u:B', 'u:C'], 'k': []} → [] a <u:A>, <u:B>, <u:C> .
          {'@context': {'t': '@type', 'u:p': {'@container': '@type'}}, 'u:p': {'u:A': {'t': ['u:B'], '@type': ['u:C']}}} → [] <u:p> [a <u:A>, <u:B>, <u:C>] .
          {'u:p': [0.30000000000000004, -1e21]} → [] <u:p> 3.0000000000000004E-1, -1.0E21 .
          {'u:p': [1e999999999, 1e-999999999]} → [] <u:p> 1.0E999999999, 1.0E-999999999 .
          """)
  void keepsWhatTitaniumDropsOrChanges(String document, String expectedTurtle) {
    ParsedQuads.assertParsesAs(RdfFormat.JSON_LD, BASE, toJson(document), expectedTurtle);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '→',
      quoteCharacter = '`',
      textBlock =
          """
          {'u:p': 1} garbage → invalid JSON: Unrecognized token 'garbage'
          {'u:p': 1} 2 → line 1, column 12: expected a JSON object or array, found 2
          {'u:p': 1,} → line 1, column 11: invalid JSON: Unexpected character ('}'
          {'u:p': [1 → expected close marker for Array (start marker at line: 1, column: 9)
          ` ` → the document is empty
          {'u:p': 1, 'u:p': 2} → the key "u:p" has two values
          {'u:p': {'@value': 'x', '@language': 'en_US'}} → 'en_us' is not a language tag
          {'u:p': {'@value': 'x', '@direction': 'rtl'}} → base directions
          {'u:p': {'@value': 1, '@type': ['@json']}} → the @type of a value is an array
          {'_:p': 1} → the key "_:p" of a node is not an absolute IRI
          {'@id': '@name', 'u:p': 1} → the form of a keyword
          {'@id': 'a b', 'u:p': 1} → U+0020: <http://example.org/a%20b/a b>
          {'@context': {'@base': null}, '@id': 'a', 'u:p': 1} → relative IRI <a>
          {'@graph': [{'u:p': 1}, {'@list': [{'u:p': 2}]}]} → [{"u:p":2}] belongs to no property
          {'@context': {'g': '@graph', 'v': {'@id': '@value'}}, 'u:p': {'g': {'v': 2}}} → 2 belongs to no property
          [{'u:p': 1}, {'@set': ['x y']}] → "x y" belongs to no property
          {'u:p': 1, '@included': [{'@value': 2}]} → 2 belongs to no property
          {'@context': {'g': '@graph', 'u:p': {'@container': '@index'}}, 'u:p': {'g': 1}, 'g': [2]} → value 2 belongs to no property
          {'@context': {'g': '@graph'}, 'g': [{'@context': {'g': 'u:p'}, 'g': 1}, {'@value': 2}]} → value 2 belongs to no property
          {'@context': {'g': '@graph', 'h': 'g'}, 'h': [{'u:p': 1}, 2]} → value 2 belongs to no property
          {'@context': {'g': 'u:p', 'u:q': {'@context': {'g': '@graph'}}}, 'g': 1, 'u:q': {'g': 2}} → value 2 belongs to no property
          {'@context': {'g': 'u:p', 'u:C': {'@context': {'g': '@graph'}}}, '@type': 'u:C', 'u:q': {'g': 1}, 'g': 2} → value 2 belongs to no property
          [{'@context': {'v': 'u:p'}, 'v': 1}, {'@context': {'v': '@value'}, 'v': 2}] → value 2 belongs to no property
          [{'@context': {'u:j': {'@type': '@json'}}, 'u:j': {'@graph': 1}}, {'u:j': {'@graph': 2}}] → value 2 belongs to no property
          {'@context': {'u:p': {'@container': '@graph'}}, 'u:p': 2} → value 2 belongs to no property
          {'@context': {'u:p': {'@container': ['@graph', '@id']}}, 'u:p': {'u:g': {'@list': [2]}}} → belongs to no property
          {'@context': {'C': null}, '@type': 'C', 'u:p': 1} → the @type "C" is mapped to null
          {'u:p': {'@value': 1, '@annotation': {'u:q': 2}}} → @annotation is not supported
          {'@type': ['@name', 'u:C']} → the @type "@name" has the form of a keyword
          {'u:p': '\\uD800'} → surrogate
          """)
  void refusesWhatWouldBeLost(String document, String message) {
    assertThatThrownBy(() -> ParsedQuads.parse(RdfFormat.JSON_LD, BASE, toJson(document)))
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://h/onto#",
        "http://h/a/b?q#f",
        "http://h",
        "http://h:80?q",
        "http://h#",
        "http://h/",
        "http://h//a//",
        "http://h/a:",
        "file:///a/b",
        "file:/a/b",
        "urn:x:",
        "urn:a/b/c/d",
        "urn:a/b/c/d?q/r"
      })
  void resolvesReferencesAsTheOtherFormatsDo(String baseIri) {
    List<String> references =
        List.of(
            "",
            "#",
            "#f",
            "#a:b",
            "?",
            "?q",
            "?q:",
            "x",
            "x/",
            "a/b:c",
            "a/b:",
            "a/../x",
            "a/..",
            ".",
            "./",
            "..",
            "../x",
            "/",
            "/x/./y",
            "//g",
            "//g:1/x",
            "a//b",
            "x?y/../z#f/../g");
    List<String> actualIris = new ArrayList<>();
    List<String> expectedIris = new ArrayList<>();
    for (String reference : references) {
      String expectedIri = IriSyntax.resolveReference(baseIri, reference);
      String nestedIri = IriSyntax.resolveReference(expectedIri, "#n");
      expectedIris.addAll(List.of(expectedIri, expectedIri, nestedIri));
      actualIris.add(parseSubject(baseIri, "[]", reference));
      actualIris.add(parseSubject(null, "{'@base': '%s'}".formatted(baseIri), reference));
      actualIris.add(parseSubject(baseIri, "{'@base': '%s'}".formatted(reference), "#n"));
    }
    assertThat(actualIris).containsExactlyElementsOf(expectedIris);
  }

  private static String parseSubject(String baseIri, String context, String reference) {
    String document = "{'@context': %s, '@id': '%s', 'u:p': 1}".formatted(context, reference);
    return ParsedQuads.parse(RdfFormat.JSON_LD, baseIri, toJson(document))
        .getFirst()
        .getSubject()
        .getURI();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '→',
      quoteCharacter = '`',
      textBlock =
          """
          [3.2e-9, 0.123456789, 1.5e-25, 6.02214076e23] → [3.2e-9,0.123456789,1.5e-25,6.02214076e+23]
          [-0.0, 4.50, 2e-3, 1e-6, 1e-7, 1e20, 1E21] → [0,4.5,0.002,0.000001,1e-7,100000000000000000000,1e+21]
          [333333333.33333329, -4.9e-324, 1.7976931348623157e308] → [333333333.3333333,-5e-324,1.7976931348623157e+308]
          [9007199254740993, 1.5e999999999, 1.5e-999] → [9007199254740993,1.5e+999999999,1.5e-999]
          {'b': [[], {}], 'a b': '\\u000F\\n\\/€', '@graph': [null, true]} → {'@graph':[null,true],'a b':'\\u000f\\n/€','b':[[],{}]}
          """)
  void keepsTheValuesOfJsonLiterals(String value, String expectedText) {
    String document =
        "{'@context': {'j': {'@id': 'u:j', '@type': '@json'}}, 'j': %s, 'u:p': {'@type': '@json', '@value': %1$s}}"
            .formatted(value);
    assertThat(ParsedQuads.parse(RdfFormat.JSON_LD, toJson(document)))
        .extracting(quad -> quad.getObject().getLiteralLexicalForm())
        .containsExactly(toJson(expectedText), toJson(expectedText));
  }

  /** A node map compares each value with all earlier ones, which would take over an hour. */
  @ParameterizedTest
  @ValueSource(strings = {"{'u:p': [%s]}", "{'u:p': {'@list': [%s]}}"})
  void readsManyValuesOfOneProperty(String template) {
    String values =
        IntStream.range(0, 300_000).mapToObj(String::valueOf).collect(Collectors.joining(","));
    assertThat(ParsedQuads.parse(RdfFormat.JSON_LD, toJson(template.formatted(values))).size())
        .isGreaterThanOrEqualTo(300_000);
  }

  /** Each number occurs once in a document, so its expansion shows whether one is dropped. */
  @Test
  void refusesExactlyTheDocumentsThatLoseAValue() {
    Multiset<Boolean> outcomes = HashMultiset.create();
    for (int seed = 0; seed < 10_000; seed++) {
      ScopedJsonLdGenerator generator = new ScopedJsonLdGenerator(seed);
      String document = toJson(generator.generateObject(3));
      Optional<Boolean> dropsValue = generator.findDroppedValue(document);
      String error =
          String.valueOf(
              catchThrowable(() -> ParsedQuads.parse(RdfFormat.JSON_LD, BASE, document)));
      if (dropsValue.isPresent()
          && !error.contains("mapped to null")
          && !error.contains("value of @nest")) {
        assertThat(error.contains("belongs to no property"))
            .as("%s: %s", document, error)
            .isEqualTo(dropsValue.get());
        outcomes.add(dropsValue.get());
      }
    }
    assertThat(Math.min(outcomes.count(true), outcomes.count(false))).isGreaterThan(200);
  }

  @Test
  void letsTheConsumerCancelALongExpansion() {
    String terms = generateTerms(20_000, "'u:p'");
    String nodes = "{'@context': {}, 't1': 1},".repeat(100_000);
    assertCancellable("{'@context': {%s}, '@graph': [%s {}]}".formatted(terms, nodes));
  }

  /** The last term is invalid, so only a cancellation within the context can precede its error. */
  @Test
  void letsTheConsumerCancelTheDefinitionOfScopedTerms() {
    assertCancellable(
        "{'@context': {%s, 'z': 1}}"
            .formatted(generateTerms(30_000, "{'@id': 'u:p', '@context': {}}")));
  }

  /** A copy of the array for each value would allocate at least 80,000 bytes per value. */
  @ParameterizedTest
  @CsvSource({"@index, 1", "@language, \"x\"", "@id, {}", "@type, {}"})
  void expandsAMapWithLinearAllocation(String container, String value) {
    int valueCount = 40_000;
    String document =
        "{'@context': {'u:p': {'@container': '%s'}}, 'u:p': {'en': %s}}"
            .formatted(container, Collections.nCopies(valueCount, value));
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    ParsedQuads.parse(RdfFormat.JSON_LD, BASE, toJson(document));

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isBetween(1L, 20_000L * valueCount);
  }

  /** A copy of the remaining path for each segment would allocate 10 GB. */
  @Test
  void resolvesAPathOfManySegmentsWithLinearAllocation() {
    String path = "a/".repeat(100_000);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(parseSubject("u://h/b/c/d", "[]", "../" + path)).isEqualTo("u://h/b/" + path);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isBetween(1L, 1L << 30);
  }

  @Test
  void keepsLiteralsAndPrefixesWithManySlashes() {
    String text = "a/../".repeat(300);
    String prefix = "u:" + "a/".repeat(300);
    ParsedQuads.assertParsesAs(
        RdfFormat.JSON_LD,
        BASE,
        toJson("{'@context': {'p': '%s'}, '@id': 'p:s', 'u:p': '%s'}".formatted(prefix, text)),
        "<%ss> <u:p> '%s' .".formatted(prefix, text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'@id': '%1$s%1$s../s'",
        "'@context': {'@base': 'u:/%1$s%1$s'}, '@id': 's'",
        "'@context': [{'@base': '%1$s'}, {'@base': '%1$s'}], '@id': 's'"
      })
  void limitsTheSlashesOfBasesAndBeforeDotSegments(String template) {
    String document = toJson("{" + template.formatted("a/".repeat(200)) + ", 'u:p': 1}");
    assertThatThrownBy(() -> ParsedQuads.parse(RdfFormat.JSON_LD, BASE, document))
        .hasMessageContainingAll("slashes", "limit of 256");
  }

  @Test
  void refusesNestedContextsWhoseCopiesExceedTheHeap() {
    String document =
        "{'@context': {%s}, 't1': %s 1 %s}"
            .formatted(
                generateTerms(ParseLimits.MAX_JSON_LD_VALUES / 200, "'u:p'"),
                "{'@context': {}, 't1': ".repeat(250),
                "}".repeat(250));
    assertThatThrownBy(() -> ParsedQuads.parse(RdfFormat.JSON_LD, toJson(document)))
        .hasMessageContaining("levels exceed the limit");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{'@context': 'http://example.org/context', 't1': 1}"})
  void countsTheTermsOfARemoteContext(String earlierDocument) {
    String context =
        "{'@context': {%s}}"
            .formatted(generateTerms(ParseLimits.MAX_JSON_LD_VALUES / 200, "'u:p'"));
    RdfSource source =
        RdfSource.of("input", RdfFormat.JSON_LD, null, null)
            .addContexts(
                List.of(
                    new JsonLdContext(
                        "http://example.org/context",
                        toJson(context).getBytes(StandardCharsets.UTF_8))));
    String documents =
        "%s {'@context': 'http://example.org/context', 't1': %s 1 %s}"
            .formatted(earlierDocument, "{'@context': {}, 't1': ".repeat(250), "}".repeat(250));
    assertThatThrownBy(
            () -> ParsedQuads.parse(source, toJson(documents).getBytes(StandardCharsets.UTF_8)))
        .hasMessageContaining("levels exceed the limit");
  }

  private static String generateTerms(int termCount, String definition) {
    return IntStream.range(0, termCount)
        .mapToObj(index -> "'t%d': %s".formatted(index, definition))
        .collect(Collectors.joining(","));
  }

  private static void assertCancellable(String text) {
    byte[] document = toJson(text).getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(() ->
            RdfParser.parseDocument(
                new ByteArrayInputStream(document),
                RdfSource.of("input", RdfFormat.JSON_LD, null, null),
                ParseBudget.createForLoads(NodeMemory.getStandalone()),
                batch -> {
                  throw new CancellationException(batch.getCount() + " terms");
                }))
        .hasMessage("0 terms");
  }

  @Test
  void namesTheLineOfALaterDocument() {
    assertThatThrownBy(() -> ParsedQuads.parse(RdfFormat.JSON_LD, toJson("{}\n{}\n{'@id': 1}")))
        .hasMessageStartingWith("input, line 3: ");
  }
}
