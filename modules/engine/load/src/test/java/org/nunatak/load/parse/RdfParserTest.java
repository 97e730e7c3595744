package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nunatak.load.ParsedQuads.parse;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.sparql.core.Quad;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.runtime.StoreException;

class RdfParserTest {
  private static final String RDF_START =
      "<rdf:RDF xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns:u='u:'>";

  private static String createDocument(RdfFormat format, String subject, String lexicalForm) {
    String type = "http://www.w3.org/2001/XMLSchema#int";
    return switch (format) {
      case RDF_XML ->
          RDF_START
              + "<rdf:Description rdf:about='%s'><u:p rdf:datatype='%s'>%s</u:p></rdf:Description></rdf:RDF>"
                  .formatted(subject, type, lexicalForm);
      case JSON_LD ->
          "{\"@id\": \"%s\", \"u:p\": {\"@value\": \"%s\", \"@type\": \"%s\"}}"
              .formatted(subject, lexicalForm, type);
      default -> "<%s> <u:p> \"%s\"^^<%s> .".formatted(subject, lexicalForm, type);
    };
  }

  @ParameterizedTest
  @EnumSource
  void keepsSloppyTermsAfterAByteOrderMark(RdfFormat format) {
    String subject = "http://Example.org:80/a/../|b%zz^c[d]#e#f";
    Quad quad = parse(format, "\uFEFF" + createDocument(format, subject, " 007é ")).getFirst();
    assertThat(quad.getSubject().getURI()).isEqualTo(subject);
    assertThat(quad.getObject().getLiteralLexicalForm()).isEqualTo(" 007é ");
  }

  @ParameterizedTest
  @EnumSource(names = {"NQUADS", "TURTLE"})
  void blankNodeLabelsStayShortAndDistinctOverRepeatedLoads(RdfFormat format) {
    String firstLabel = "x".repeat(5000) + "1";
    String secondLabel = "x".repeat(5000) + "2";
    for (int loadCount = 0; loadCount < 30; loadCount++) {
      List<Quad> quads =
          parse(
              format,
              "_:%1$s <u:p> _:%2$s .\n_:%2$s <u:p> <u:o> .".formatted(firstLabel, secondLabel));
      firstLabel = quads.getFirst().getSubject().getBlankNodeLabel();
      secondLabel = quads.getFirst().getObject().getBlankNodeLabel();

      assertThat(firstLabel.length()).isLessThan(300);
      assertThat(secondLabel)
          .isNotEqualTo(firstLabel)
          .isEqualTo(quads.getLast().getSubject().getBlankNodeLabel());
    }
  }

  @ParameterizedTest
  @EnumSource
  void readsALiteralOf16Megabytes(RdfFormat format) {
    assertThat(
            parse(format, createDocument(format, "u:s", "x".repeat(16 << 20)))
                .getFirst()
                .getObject()
                .getLiteralLexicalForm()
                .length())
        .isEqualTo(16 << 20);
  }

  @ParameterizedTest
  @EnumSource
  void refusesATermPastTheLimit(RdfFormat format) {
    assertThatThrownBy(() ->
            parse(
                format, createDocument(format, "u:s", "x".repeat(ParseLimits.MAX_TERM_BYTES + 1))))
        .hasMessageContaining("exceeds the limit")
        .hasFieldOrPropertyWithValue("code", StoreException.Code.LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @EnumSource
  void rejectsInvalidUtf8(RdfFormat format) {
    byte[] bytes =
        ("\n" + createDocument(format, "u:s", "café")).getBytes(StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> parse(RdfSource.of("input", format, null, null), bytes))
        .hasMessageStartingWith("input, line ")
        .hasMessageContaining("UTF-8");
  }

  @ParameterizedTest
  @EnumSource
  void rejectsARelativeIriWithoutABase(RdfFormat format) {
    assertThatThrownBy(() -> parse(format, createDocument(format, "relative", "1")))
        .isInstanceOf(StoreException.class);
  }

  @Test
  void keepsLineEndsInLongLiterals() {
    assertThat(
            parse(RdfFormat.TURTLE, "<u:s> <u:p> '''a\r\nb\\uD834\\uDD1E''' .")
                .getFirst()
                .getObject()
                .getLiteralLexicalForm())
        .isEqualTo("a\r\nb𝄞");
  }

  @Test
  void joinsSurrogateEscapesAtEveryBufferOffset() {
    String literal = "é\\\\uD834\\uD834\\uDD1Eabc".repeat(20_000);
    assertThat(
            parse(RdfFormat.TURTLE, "<u:s> <u:p> '" + literal + "' .")
                .getFirst()
                .getObject()
                .getLiteralLexicalForm())
        .isEqualTo("é\\uD834𝄞abc".repeat(20_000));
  }

  @Test
  void rejectsTermsThatCannotBeWrittenAgain() {
    assertThatThrownBy(() ->
            parse(
                RdfFormat.RDF_XML,
                RDF_START + "<u:C><u:p xml:lang='en US'>x</u:p></u:C></rdf:RDF>"))
        .hasMessageContaining("not a language tag");
    assertThatThrownBy(() ->
            parse(RdfFormat.JSON_LD, "{\"u:p\": {\"@value\": \"x\", \"@type\": \"u:a> <u:b\"}}"))
        .isInstanceOf(StoreException.class);

    assertThat(
            parse(RdfFormat.RDF_XML, RDF_START + "<u:C rdf:nodeID='a.'/></rdf:RDF>")
                .getFirst()
                .getSubject()
                .getBlankNodeLabel())
        .matches("\\w+");
  }

  @Test
  void refusesTurtleThatIsTruncatedAfterABlankNode() {
    assertThat(parse(RdfFormat.TURTLE, "[ <u:p> 1 ] . PREFIX u: <u:>")).hasSize(1);
    assertThatThrownBy(() -> parse(RdfFormat.TURTLE, "<u:s> <u:p> 1 .\n[ <u:p> 1 ]\n"))
        .hasMessageStartingWith("input, line 2, column 11: ");
  }

  @ParameterizedTest
  @EnumSource(names = {"TURTLE", "TRIG"})
  void acceptsBracesInAnIriOnlyAsEscapes(RdfFormat format) {
    assertThat(parse(format, "<u:\\u007Ba\\u007D> <u:p> 1 .").getFirst().getSubject().getURI())
        .isEqualTo("u:{a}");
    for (String iri : new String[] {"u:{a", "u:a}"}) {
      assertThatThrownBy(() -> parse(format, "<" + iri + "> <u:p> 1 ."))
          .hasMessageStartingWith("input, line 1");
    }
  }

  @Test
  void limitsNesting() {
    IntFunction<String> nest =
        depth -> "<u:s> <u:p> " + "[ <u:p> ".repeat(depth) + "1" + "]".repeat(depth) + ".";
    assertThat(parse(RdfFormat.TURTLE, nest.apply(ParseLimits.MAX_NESTING_DEPTH)))
        .hasSize(ParseLimits.MAX_NESTING_DEPTH + 1);
    assertThatThrownBy(() -> parse(RdfFormat.TURTLE, nest.apply(100_000)))
        .hasMessageContaining("nesting exceeds");
    assertThatThrownBy(
            () -> parse(RdfFormat.JSON_LD, "{\"u:p\":".repeat(100_000) + "1" + "}".repeat(100_000)))
        .isInstanceOf(StoreException.class);
    assertThatThrownBy(() -> parse(RdfFormat.RDF_XML, RDF_START + "<u:a><u:p>".repeat(100_000)))
        .hasMessageContaining("limit");
  }

  @Test
  void expandsManyNamespaceEntities() {
    String document =
        "<!DOCTYPE rdf:RDF [<!ENTITY ns 'http://example.org/ontology#'>]>"
            + RDF_START
            + "<u:Class rdf:about='&ns;a'/>".repeat(20_000)
            + "</rdf:RDF>";
    assertThat(parse(RdfFormat.RDF_XML, document)).hasSize(20_000);
  }

  @Test
  void refusesExponentialEntities() {
    String entities =
        IntStream.range(0, 30)
            .mapToObj(level -> "<!ENTITY e%d '&e%d;&e%d;'>".formatted(level, level + 1, level + 1))
            .collect(Collectors.joining());
    assertThatThrownBy(() ->
            parse(
                RdfFormat.RDF_XML,
                "<!DOCTYPE r ["
                    + entities
                    + "<!ENTITY e30 ''>]>"
                    + createDocument(RdfFormat.RDF_XML, "u:s", "&e0;")))
        .hasMessageContaining("expands beyond");
  }

  @Test
  void readsNoExternalResource(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("context.jsonld"), "{\"@context\": {\"p\": \"u:p\"}}");
    assertThatThrownBy(() ->
            parse(RdfFormat.JSON_LD, "{\"@context\": \"%s\", \"p\": 1}".formatted(file.toUri())))
        .hasMessageContaining("is not fetched");
    assertThatThrownBy(() ->
            parse(
                RdfFormat.RDF_XML,
                "<!DOCTYPE r [<!ENTITY e SYSTEM '%s'>]>".formatted(file.toUri())
                    + createDocument(RdfFormat.RDF_XML, "u:s", "&e;")))
        .hasMessageContaining("is not read");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GO_REF:2", "_:b"})
  void refusesAnIriWithAnInvalidScheme(String iri) {
    String xml = "<r:Seq xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' r:about='%s'/>";
    Map.of(RdfFormat.TURTLE, "<%s> <u:p> 1 .", RdfFormat.RDF_XML, xml)
        .forEach((format, template) -> {
          assertThat(parse(format, "u:/a/", template.formatted("./" + iri))).hasSize(1);
          assertThatThrownBy(() -> parse(format, "u:/a/", template.formatted(iri)))
              .hasMessageContainingAll("line 1", "its scheme is invalid");
        });
  }
}
