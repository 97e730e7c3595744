package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.jena.sparql.core.Quad;
import org.junit.jupiter.api.Test;
import org.nunatak.load.ParsedQuads;

class TurtleSplitterTest {
  private static final List<String> GAPS =
      List.of(" ", " ", "\n", "\r\n", "\r", "\t", " # a 'comment\" . { <\n", "#.\r");
  private static final List<String> NAMES =
      List.of(
          ":a",
          ":b.c",
          "a.b:x",
          "base:y",
          "prefix:",
          ":a.base",
          ":q\\'\\#\\.z",
          ":é",
          "_:n",
          "<r>",
          "<u:x#'.y>");
  private static final List<String> LITERALS =
      List.of(
          "1",
          "1.5",
          ".5",
          "1.e3",
          "true",
          "\"\"",
          "''",
          "\"a\\\" . #\"",
          "'\\\\'",
          "\"x\"@base",
          "\"\"\"a .\n@prefix : <u:no> .\n\"\" .\n\"\"\"",
          "''''} .\n\\''''",
          "\"\"\"\"\"\"",
          "[ :p 1 ]",
          "( 1 [] )",
          "\"{\"^^:t");

  @Property(tries = 3000, seed = "1")
  void partsHoldTheStatementsOfTheDocument(@ForAll long seed) {
    Random random = new Random(seed);
    RdfFormat format = random.nextBoolean() ? RdfFormat.TURTLE : RdfFormat.TRIG;
    StringBuilder text = new StringBuilder(generateDocument(random, format));
    if (random.nextInt(3) == 0) {
      text.setCharAt(random.nextInt(text.length()), "\"'<>.{}#\\\n ".charAt(random.nextInt(11)));
    }
    RdfSource source = RdfSource.of("input", format, "http://example.org/a/", null);
    byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
    int targetLength = random.nextInt(1, 80);
    Throwable error = catchThrowable(() -> ParsedQuads.parse(source, bytes));
    if (error == null) {
      assertThat(renumberBlankNodes(ParsedQuads.parseParts(source, bytes, targetLength)))
          .as(text.toString())
          .isEqualTo(renumberBlankNodes(ParsedQuads.parse(source, bytes)));
    } else {
      assertThat(catchThrowable(() -> ParsedQuads.parseParts(source, bytes, targetLength)))
          .as(text.toString())
          .hasMessage(error.getMessage());
    }
  }

  @Test
  void cutsUsualDocumentsAfterEachStatement() throws IOException {
    String text = "\uFEFF@prefix : <u:> .\nGRAPH :g {\n:a :p 1;\n :q 2 .\n:b :p 3.\n}\n";
    assertThat(listParts(RdfFormat.TRIG, text))
        .containsExactly(
            "\uFEFF@prefix : <u:> .\n",
            "@prefix : <u:>.\nGRAPH :g {\n}",
            "@prefix : <u:>.\nGRAPH :g {\n:a :p 1;\n :q 2 .\n}",
            "@prefix : <u:>.\nGRAPH :g {\n:b :p 3.\n}",
            "@prefix : <u:>.\nGRAPH :g {\n}\n",
            "@prefix : <u:>.\n");
  }

  @Test
  void repeatsOnlyTheLastDirectiveOfAPrefix() throws IOException {
    String text = "PREFIX : <u:a>\nBASE <u:/b/>\nPREFIX : <c>\n";
    assertThat(listParts(RdfFormat.TURTLE, text).getLast())
        .isEqualTo("BASE <u:/b/>\nPREFIX : <c>\n");
  }

  @Test
  void streamsAVeryLongStatementAndCutsAgainAfterIt() throws IOException {
    String statement = "<u:s> <u:p> " + "1,\n".repeat(1 << 20) + "2 .\n";
    String next = "<u:s> <u:p> 3 .\n";
    DocumentSplitter splitter = createSplitter(RdfFormat.TURTLE, statement + next);
    DocumentPart unreadPart = splitter.readPart(null);
    assertThat(unreadPart.continuation()).isNotNull();
    assertThat(unreadPart.length()).isLessThan(statement.length() / 2);
    assertThat(splitter.readPart(null).openStream()).hasContent(next);
    assertThat(listParts(RdfFormat.TURTLE, statement + next)).containsExactly(statement, next, "");
  }

  private static DocumentSplitter createSplitter(RdfFormat format, String text) {
    return DocumentSplitter.create(
        new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
        RdfSource.of("input", format, null, null),
        1);
  }

  private static List<String> listParts(RdfFormat format, String text) throws IOException {
    DocumentSplitter splitter = createSplitter(format, text);
    List<String> parts = new ArrayList<>();
    for (DocumentPart part = splitter.readPart(null);
        part != null;
        part = splitter.readPart(null)) {
      parts.add(new String(part.openStream().readAllBytes(), StandardCharsets.UTF_8));
    }
    return parts;
  }

  private static List<String> renumberBlankNodes(List<Quad> quads) {
    Map<String, Integer> numbers = new HashMap<>();
    return quads.stream()
        .flatMap(quad ->
            Stream.of(quad.getGraph(), quad.getSubject(), quad.getPredicate(), quad.getObject()))
        .map(node ->
            node.isBlank()
                ? "_:" + numbers.computeIfAbsent(node.getBlankNodeLabel(), _ -> numbers.size())
                : node.toString())
        .toList();
  }

  private static String generateDocument(Random random, RdfFormat format) {
    StringBuilder text = new StringBuilder(random.nextBoolean() ? "\uFEFF" : "");
    text.append("@prefix : <u:> . PREFIX a.b: <u:1> prefix base: <u:2>\n@prefix prefix:<u:3>.\n");
    for (int count = random.nextInt(12); count > 0; count--) {
      if (random.nextInt(3) == 0) {
        text.append(generateDirective(random));
      } else if (format == RdfFormat.TRIG && random.nextBoolean()) {
        text.append(
            pick(random, List.of("", ":g", ":g.h", "GRAPH\n<g>", "[]", "_:g", "graph [ ]")));
        text.append(pick(random, GAPS)).append('{').append(pick(random, GAPS));
        for (int index = random.nextInt(4); index > 0; index--) {
          text.append(generateStatement(random)).append(pick(random, GAPS));
        }
        text.append('}');
      } else {
        text.append(generateStatement(random));
      }
      text.append(random.nextInt(8) == 0 ? "" : pick(random, GAPS));
    }
    return text.toString();
  }

  private static String generateDirective(Random random) {
    return pick(
            random,
            List.of(
                "@prefix~:~<d%d/>~.",
                "PREFIX~a.b:~<u:%d>", "@base~<d%d/>~.", "base<e%d/>", "VERSION~'1.%d'"))
        .formatted(random.nextInt(100))
        .replace("~", pick(random, GAPS));
  }

  private static String generateStatement(Random random) {
    return String.join(
            pick(random, GAPS),
            pick(random, NAMES),
            pick(random, List.of(":p", "a", "<p>")),
            pick(random, random.nextBoolean() ? NAMES : LITERALS))
        + (random.nextBoolean() ? "" : pick(random, GAPS))
        + ".";
  }

  private static String pick(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
