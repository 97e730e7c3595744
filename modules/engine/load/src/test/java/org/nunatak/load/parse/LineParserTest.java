package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nunatak.load.ParsedQuads.parse;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.commons.io.input.InfiniteCircularInputStream;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.lang.LabelToNode;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.riot.system.StreamRDFBase;
import org.apache.jena.sparql.core.Quad;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.load.ParsedQuads;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.NodeMemory;

class LineParserTest {
  /** An empty scope keeps labels as written. */
  private static final RdfSource SOURCE =
      new RdfSource("input", RdfFormat.NQUADS, null, null, "", 0, 0, List.of());

  private static final String[] IRI_PIECES = {
    "a", "/b", "#", "%zz", "é", "𝄞", "\\u00E9", "\\U0001D11E", "|", "{", "0123456789"
  };
  private static final String[] TEXT_PIECES = {
    "a",
    " ",
    "\t",
    "\\\\",
    "\\\"",
    "\\n",
    "\\r",
    "\\\\u0041",
    "\\U0001D11E",
    "\\u0000",
    "中",
    "𝄞",
    "<>",
    "#",
    ".",
    "07",
    "\f",
    "long enough"
  };
  private static final String[] SUFFIXES = {
    "",
    "@en",
    "@EN-us",
    "@de-1996",
    "^^<urn:type>",
    "^^<http://www.w3.org/2001/XMLSchema#integer>",
    "^^<http://www.w3.org/2001/XMLSchema#string>"
  };
  private static final String[] LABEL_PIECES = {"a", "0", "_", "é", "a.b", "x-"};
  private static final String[] LINE_ENDS = {
    "\n", "\r\n", "\r", "\n\n", " # comment <\n", "\t\n#\r\n"
  };
  private static final String MUTATION_BYTES = "<>\"\\ \n._:@^#-uU0\t\u00ff\u00c3";

  @Property(tries = 300, seed = "1")
  void agreesWithJenaOnValidDocuments(@ForAll long seed) {
    byte[] document = generateDocument(new Random(seed));
    assertThat(parse(SOURCE, document)).isEqualTo(parseWithJena(document));
  }

  @Property(tries = 3000, seed = "2")
  void rejectsDamagedDocumentsOrAgreesWithJena(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] document = generateDocument(random);
    document[random.nextInt(document.length)] =
        (byte) MUTATION_BYTES.charAt(random.nextInt(MUTATION_BYTES.length()));
    List<Quad> quads;
    try {
      quads = parse(SOURCE, document);
    } catch (StoreException error) {
      assertThat(error).hasMessageMatching("(?s)input, line \\d+, column \\d+: .*");
      return;
    }
    assertThat(quads).isEqualTo(parseWithJena(document));
  }

  @Test
  void skipsVersionDirectives() {
    String text = "VERSION \"1.2\"\n<urn:a> <urn:p> \"1\" .\n VERSION\"1.1\" # again\n";
    assertThat(parse(SOURCE, text.getBytes(StandardCharsets.UTF_8))).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          <urn:r> <urn:q> <<( <urn:a> <urn:p> "1" )>> . | triple terms
          << <urn:a> <urn:p> "1" >> <urn:q> "2" .       | triple terms
          <urn:a> <urn:p> "x"@ar--rtl .                 | base directions
          VERSION 1.2                                   | a string after VERSION
          VERSION "1.2"@en                              | without a language
          """)
  void namesTheFeatureThatItRefuses(String line, String expectedReason) {
    assertThatThrownBy(() -> parse(SOURCE, line.getBytes(StandardCharsets.UTF_8)))
        .hasMessageContaining(expectedReason);
  }

  @Property(tries = 200, seed = "3")
  void partsKeepEveryByteAndLineNumber(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] document = generateDocument(random);
    int targetLength = random.nextInt(1, 200);
    assertThat(ParsedQuads.parseParts(SOURCE, document, targetLength))
        .isEqualTo(parse(SOURCE, document));
    byte[] invalid = Bytes.concat(document, "\n?".getBytes(StandardCharsets.UTF_8));
    assertThatThrownBy(() -> ParsedQuads.parseParts(SOURCE, invalid, targetLength))
        .hasMessageStartingWith(
            "input, line %d,", new String(invalid, StandardCharsets.UTF_8).lines().count());
  }

  @Test
  @Timeout(value = 10, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void acceptsASpareBufferOfAnyLength() throws IOException {
    byte[] document = "<u:s> <u:p> <u:o> .\n".getBytes(StandardCharsets.UTF_8);
    for (int length = 0; length < 64; length++) {
      DocumentPart part =
          DocumentSplitter.create(new ByteArrayInputStream(document), SOURCE, 1024)
              .readPart(new byte[length]);
      assertThat(part.openStream()).hasBinaryContent(document);
    }
  }

  @Test
  void limitsTheDecodedTermsOfALine() throws IOException {
    int characterCount = ParseLimits.MAX_STATEMENT_BYTES / 6 + 100_000;
    String line = "<u:s> <u:p> \"%s\"@en .\r\n".formatted("\\u0001".repeat(characterCount));
    byte[] document =
        ("<u:s> <u:p> \"a\" .\n" + line + "<u:s> <u:p> \"bc\" .").getBytes(StandardCharsets.UTF_8);
    for (var quads :
        List.of(parse(SOURCE, document), ParsedQuads.parseParts(SOURCE, document, 1 << 20))) {
      assertThat(quads)
          .extracting(quad -> quad.getObject().getLiteralLexicalForm().length())
          .containsExactly(1, characterCount, 2);
    }
    List<Integer> termCounts = new ArrayList<>();
    RdfParser.splitDocument(
        new ByteArrayInputStream(document),
        SOURCE,
        ParseBudget.createForLoads(NodeMemory.getStandalone()),
        piece -> piece.parsePiece(batch -> termCounts.add(batch.getCount())));
    assertThat(termCounts).containsExactly(4, 4, 4);

    byte[] invalid = Bytes.concat(document, new byte[] {'?'});
    assertThatThrownBy(() -> parse(SOURCE, invalid)).hasMessageStartingWith("input, line 3,");
    assertThatThrownBy(() -> ParsedQuads.parseParts(SOURCE, invalid, 1 << 20))
        .hasMessageStartingWith("input, line 3,");
  }

  @ParameterizedTest
  @CsvSource({
    "'<u:', x",
    "'_:', x",
    "'<u:s> <u:p> \"', x",
    "'<u:s> <u:p> \"\"@', x",
    "'#', x",
    "'<u:s>', ' '"
  })
  void refusesAnInfiniteLine(String prefix, char character) {
    InputStream input =
        new SequenceInputStream(
            new ByteArrayInputStream(prefix.getBytes(StandardCharsets.UTF_8)),
            new InfiniteCircularInputStream(new byte[] {(byte) character}));
    assertThatThrownBy(() ->
            RdfParser.parseDocument(
                input, SOURCE, ParseBudget.createForLoads(NodeMemory.getStandalone()), _ -> {}))
        .hasMessageContainingAll("line 1", "exceeds the limit");
  }

  @ParameterizedTest
  @CsvSource({
    "'<u:%1$s> <u:%1$s>  \"%1$s\\n\\\"\t%1$s\" ^^ <u:%1$s> <u:%1$s> . # text'",
    "'_:a.b<u:%1$s>\"%1$s\"@en-GB _:g.'"
  })
  void parsesALongLineInAWindowOfAnyLength(String template) throws IOException {
    byte[] line =
        template
            .formatted("ab\\u007Cé\\U0000D834\\U0000DD1E𝄞\\uD834\\udd1e0123456789".repeat(3))
            .getBytes(StandardCharsets.UTF_8);
    for (int length = 32; length <= line.length; length++) {
      List<Quad> quads = new ArrayList<>();
      QuadBatcher batcher =
          new QuadBatcher(batch -> quads.addAll(ParsedQuads.toQuads(batch)), _ -> false);
      new LineParser(SOURCE, batcher, null)
          .parseLongLine(
              Arrays.copyOf(line, length + LineSplitter.PADDING),
              length,
              new ByteArrayInputStream(line, length, line.length));
      batcher.flush();
      assertThat(quads).as("length %d", length).hasSize(1).isEqualTo(parse(SOURCE, line));
    }
  }

  @Test
  void joinsEscapedSurrogatePairs() {
    assertThat(
            parse(RdfFormat.NTRIPLES, "<u:s> <u:p> \"\\uD834\\udd1e\" .")
                .getFirst()
                .getObject()
                .getLiteralLexicalForm())
        .isEqualTo("𝄞");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          <u:s> <u:p> <u:é o> .        | line 3, column 17: expected '>' at the end of the IRI, found ' '
          <u:s> <u:p> "open .          | line 3, column 20: expected '"' at the end of the literal, found the end of the line
          <u:s> <p> <u:o> .            | line 3, column 7: expected an absolute IRI, found a relative one
          <u:s> <u:p> "\\uD834" .      | line 3, column 14: U+D834 is an unpaired surrogate or not a character
          <u:s> <u:p> <u:o> <u:g> .    | line 3, column 19: expected '.' (a graph name needs the format N-Quads), found '<'
          """)
  void namesLineAndColumn(String line, String expectedMessage) {
    assertThatThrownBy(() -> parse(RdfFormat.NTRIPLES, "\uFEFF<u:s> <u:p> <u:o> .\r\n\r\n" + line))
        .hasMessage("input, " + expectedMessage);
  }

  private static byte[] generateDocument(Random random) {
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      text.append(generateResource(random))
          .append(' ')
          .append(generateIri(random))
          .append(random.nextBoolean() ? "\t" : "");
      text.append(
          random.nextBoolean()
              ? generateResource(random)
              : '"' + join(random, TEXT_PIECES, 0) + '"' + choose(random, SUFFIXES));
      text.append(random.nextBoolean() ? "" : " " + generateResource(random))
          .append(random.nextBoolean() ? " ." : ".");
      text.append(count == 1 && random.nextBoolean() ? "" : choose(random, LINE_ENDS));
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  private static String generateResource(Random random) {
    return random.nextInt(3) == 0 ? "_:" + join(random, LABEL_PIECES, 1) : generateIri(random);
  }

  private static String generateIri(Random random) {
    return "<http://example.org/" + join(random, IRI_PIECES, 0) + ">";
  }

  private static String join(Random random, String[] pieces, int minimumCount) {
    return Stream.generate(() -> choose(random, pieces))
        .limit(random.nextInt(minimumCount, 6))
        .collect(Collectors.joining());
  }

  private static String choose(Random random, String[] values) {
    return values[random.nextInt(values.length)];
  }

  private static List<Quad> parseWithJena(byte[] document) {
    List<Quad> quads = new ArrayList<>();
    RDFParser.source(new ByteArrayInputStream(document))
        .lang(Lang.NQUADS)
        .resolveURIs(false)
        .labelToNode(LabelToNode.createUseLabelAsGiven())
        .errorHandler(ErrorHandlerFactory.errorHandlerExceptionOnError())
        .parse(
            new StreamRDFBase() {
              @Override
              public void quad(Quad quad) {
                quads.add(
                    quad.isDefaultGraph()
                        ? Quad.create(Quad.defaultGraphIRI, quad.asTriple())
                        : quad);
              }
            });
    return quads;
  }
}
