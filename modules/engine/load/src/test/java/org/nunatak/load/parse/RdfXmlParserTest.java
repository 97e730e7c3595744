package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.riot.Lang;
import org.apache.jena.sparql.core.Quad;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.load.ParsedQuads;
import org.nunatak.runtime.StoreException;

class RdfXmlParserTest {
  private static final String BASE = "http://example.org/directory/file";

  private static String createDocument(String content) {
    return "<rdf:RDF xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns:u='u:'>%s</rdf:RDF>"
        .formatted(content);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<u:C rdf:about='' u:a='1' xml:lang='en'><u:p>x</u:p><u:p xml:lang=''>y</u:p><u:q/></u:C>",
        "<rdf:Description rdf:ID='a'><u:p rdf:ID='r' rdf:datatype='u:d'> 1 </u:p></rdf:Description>",
        "<u:C rdf:nodeID='a'><u:p rdf:nodeID='a'/><u:p rdf:resource='../b' u:a='1'></u:p></u:C>",
        "<u:C><u:p u:a='1' rdf:ID='r'/><u:p rdf:ID='s'> <u:D rdf:about='#d'/> </u:p></u:C>",
        "<rdf:Seq><rdf:li>a</rdf:li><rdf:_5>b</rdf:_5><rdf:li rdf:parseType='Resource'><u:p>c</u:p></rdf:li></rdf:Seq>",
        "<u:C><u:p rdf:parseType='Collection' rdf:ID='r'><u:D/><u:E u:a='1'/></u:p><u:q rdf:parseType='Collection'/></u:C>",
        "<u:C xml:base='http://other/a#f' rdf:about=''><u:p xml:base='b/c' rdf:resource='d'/><u:p rdf:resource='?q'/></u:C>",
        "<u:C><u:p>a<?pi x?>b<!--c--><![CDATA[<d>]]>&amp;</u:p><u:q> </u:q><u:r rdf:datatype='u:d'/></u:C>",
        "<u:C><u:p rdf:parseType='Literal'>a&lt;<u:b c='1'><u:d/></u:b><i xmlns='u:h'>x</i></u:p></u:C>"
      })
  void agreesWithJena(String content) {
    ParsedQuads.assertAgreesWithJena(RdfFormat.RDF_XML, Lang.RDFXML, BASE, createDocument(content));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '→',
      quoteCharacter = '`',
      textBlock =
          """
          <u:C rdf:about='urn:miriam:P1'/> → <urn:miriam:P1> a <u:C> .
          <u:C rdf:about='http://a/b/../c//'/> → <http://a/b/../c//> a <u:C> .
          <u:C xml:base='urn:b/c' rdf:ID='d'/> → <urn:b/c#d> a <u:C> .
          <rdf:Description rdf:about='u:s' rdf:type='u:T' u:a='1'/> → <u:s> a <u:T>; <u:a> '1' .
          <rdf:Description about='u:s'><u:p resource='u:o'/></rdf:Description> → <u:s> <u:p> <u:o> .
          <rdf:Description><rdf:li rdf:parseType='Resource'><rdf:li>c</rdf:li></rdf:li></rdf:Description> → PREFIX r: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> [] r:_1 [ r:_1 'c' ] .
          <u:C><u:p rdf:datatype='#d'>1</u:p></u:C> → [] a <u:C>; <u:p> '1'^^<urn:graph/1#d> .
          """)
  void keepsWhatJenaChanges(String content, String expectedTurtle) {
    ParsedQuads.assertParsesAs(
        RdfFormat.RDF_XML, "urn:graph/1", createDocument(content), expectedTurtle);
  }

  @Test
  void canonicalizesXmlLiterals() {
    String content =
        "<rdf:Description><u:p rdf:parseType='Literal'><a xmlns='u:h' xmlns:unused='u:n' u:z='\"&#10;'"
            + " b='&lt;'><c xmlns=''/><!--d--></a>&#13;&gt;</u:p></rdf:Description>";
    assertThat(
            ParsedQuads.parse(RdfFormat.RDF_XML, createDocument(content))
                .getFirst()
                .getObject()
                .getLiteralLexicalForm())
        .isEqualTo(
            "<a xmlns=\"u:h\" xmlns:u=\"u:\" b=\"&lt;\" u:z=\"&quot;&#xA;\">"
                + "<c xmlns=\"\"></c><!--d--></a>&#xD;&gt;");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '→',
      quoteCharacter = '`',
      textBlock =
          """
          <u:C><u:p rdf:about='u:o'/></u:C> → rdf:about is not allowed
          <u:C rdf:about='u:s' rdf:nodeID='a'/> → rdf:nodeID is not allowed
          <u:C rdf:datatype='u:d'/> → rdf:datatype is not allowed
          <u:C rdf:li='a'/> → rdf:li is not allowed
          <u:C name='a'/> → 'name' has no namespace
          <u:C><name>a</name></u:C> → <name> has no namespace
          <u:C><rdf:Description/></u:C> → not allowed as a property element
          <rdf:li/> → not allowed as a node element
          <u:C>lost</u:C> → text 'lost'
          <u:C><u:p rdf:resource='u:o'>lost</u:p></u:C> → text 'lost'
          <u:C><u:p><u:D/>lost</u:p></u:C> → text 'lost'
          <u:C><u:p>lost<u:D/></u:p></u:C> → <u:D> is not allowed
          <u:C><u:p><u:D/><u:E/></u:p></u:C> → <u:E> is not allowed
          <u:C><u:p rdf:datatype='u:d'><u:D/></u:p></u:C> → <u:D> is not allowed
          <u:C><u:p rdf:parseType='Resource' u:a='1'/></u:C> → <u:a> is not allowed
          <u:C><u:p rdf:parseType='resource'/></u:C> → expected Resource
          <u:C><u:p rdf:annotation='u:r'>1</u:p></u:C> → RDF 1.2
          """)
  void refusesWhatNoProductionUses(String content, String message) {
    assertThatThrownBy(() -> ParsedQuads.parse(RdfFormat.RDF_XML, createDocument(content)))
        .hasMessageStartingWith("input, line 1, column ")
        .hasMessageContaining(message);
  }

  private static List<String> parseLiterals(String prolog, List<String> contents) {
    String properties =
        contents.stream().map("<u:p>%s</u:p>"::formatted).collect(Collectors.joining());
    String document =
        prolog + createDocument("<rdf:Description>" + properties + "</rdf:Description>");
    return parseBytes(document.getBytes(StandardCharsets.UTF_8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.0", "1.1"})
  void keepsBracketsAndSupplementaryCharactersAtEveryBufferOffset(String version) {
    Random random = new Random(1);
    List<String> pieces = List.of("C", "]", "[C@H]", "[O-]", "𝛼", "é", "\n");
    List<String> values =
        Stream.generate(() ->
                random
                    .ints(random.nextInt(1, 30), 0, pieces.size())
                    .mapToObj(pieces::get)
                    .collect(Collectors.joining()))
            .limit(20_000)
            .toList();
    String prolog = "<?xml version='%s'?>".formatted(version);
    assertThat(parseLiterals(prolog, values)).isEqualTo(values);
    assertThat(parseLiterals(prolog, values.stream().map("<![CDATA[%s]]>"::formatted).toList()))
        .isEqualTo(values);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.0", "1.1"})
  void expandsEntitiesWithSupplementaryCharacters(String version) {
    ParsedQuads.assertParsesAs(
        RdfFormat.RDF_XML,
        BASE,
        "<?xml version='%s'?><!DOCTYPE r [<!ENTITY a '𝛼'><!ENTITY b '&a;&#x1D6FD;'>]>"
                .formatted(version)
            + createDocument("<u:C rdf:about='u:&b;'><u:p>TNF-&b;</u:p></u:C>"),
        "<u:𝛼𝛽> a <u:C>; <u:p> 'TNF-𝛼𝛽' .");
  }

  private static List<String> parseBytes(byte[] document) {
    return ParsedQuads.parse(RdfSource.of("input", RdfFormat.RDF_XML, null, null), document)
        .stream()
        .map(Quad::getObject)
        .filter(Node::isLiteral)
        .map(Node::getLiteralLexicalForm)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "UTF-8, E9",
    "utf8, E9",
    "US-ASCII, E9",
    "windows-1252, 81",
    "Shift_JIS, 85",
    "EUC-JP, A4",
    "GB2312, E9"
  })
  void refusesAByteThatTheEncodingDoesNotDefine(String encoding, String hexByte) {
    String template =
        "<?xml version='1.0' encoding='%s'?>".formatted(encoding)
            + createDocument("<u:C/>\n".repeat(5000) + "<u:C><u:p>caf%c end</u:p></u:C>");
    parseBytes(template.formatted('e').getBytes(StandardCharsets.ISO_8859_1));
    byte[] document =
        template.formatted(Integer.parseInt(hexByte, 16)).getBytes(StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> parseBytes(document))
        .hasMessageStartingWith("input, line 5001, column 14: expected ")
        .hasMessageEndingWith("found byte 0x" + hexByte);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "x-UTF-16LE-BOM", "ISO-8859-1", "windows-1252", "IBM037"})
  void readsOtherEncodings(String charsetName) {
    String document =
        "<?xml version='1.0' encoding='%s'?>".formatted(charsetName.replaceAll("x-|LE-BOM", ""))
            + createDocument("<rdf:Description><u:p>café</u:p></rdf:Description>");
    assertThat(parseBytes(document.getBytes(Charset.forName(charsetName)))).containsExactly("café");
  }

  @ParameterizedTest
  @CsvSource({"1.0, UTF-8", "1.0, UTF-16", "1.1, UTF-8", "1.1, UTF-16", "1.1, GB18030"})
  void normalizesTheLineEndsOfEachVersion(String version, String encoding) {
    String document =
        "<?xml version='%s' encoding='%s'?>".formatted(version, encoding)
            + createDocument(
                "<rdf:Description><u:p>a\r\nb\u0085c\u2028d&#x85;</u:p></rdf:Description>");
    assertThat(parseBytes(document.getBytes(Charset.forName(encoding))))
        .containsExactly(version.equals("1.0") ? "a\nb\u0085c\u2028d\u0085" : "a\nb\nc\nd\u0085");
  }

  @Test
  void namesAnUnknownEncoding() {
    assertThatThrownBy(() -> parseLiterals("<?xml version='1.0' encoding='x-none'?>", List.of()))
        .hasMessage("input, line 1: Unsupported encoding: x-none");
  }

  @Test
  void acceptsALongAttributeAndAppliesDeclaredDefaults() {
    String value = "x".repeat(600_000);
    ParsedQuads.assertParsesAs(
        RdfFormat.RDF_XML,
        BASE,
        "<!DOCTYPE r [<!ATTLIST u:C u:d CDATA 'default'>]>"
            + createDocument("<u:C u:a='%s'/>".formatted(value)),
        "[] a <u:C>; <u:a> '%s'; <u:d> 'default' .".formatted(value));
  }

  @Test
  void limitsTheExpansionOfParameterEntities() {
    String declarations =
        IntStream.range(0, 30)
            .mapToObj(level ->
                "<!ENTITY %% e%d '&#37;e%d;&#37;e%d;'>".formatted(level, level + 1, level + 1))
            .collect(Collectors.joining());
    String prolog = "<!DOCTYPE r [" + declarations + "<!ENTITY % e30 ' '> %e0;]>";
    assertThatThrownBy(() -> parseLiterals(prolog, List.of()))
        .isInstanceOfSatisfying(
            StoreException.class,
            error -> assertThat(error.getCode()).isEqualTo(StoreException.Code.LIMIT_EXCEEDED));
  }

  @Test
  void refusesExternalParameterEntitiesAndUndeclaredEntities(@TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("entities.dtd"), "<!ENTITY e 'text'>");
    String prolog = "<!DOCTYPE r [<!ENTITY %% p SYSTEM '%s'> %%p;]>".formatted(file.toUri());
    assertThatThrownBy(() -> parseLiterals(prolog, List.of("&e;")))
        .hasMessageContaining("external entity");
    assertThatThrownBy(() -> parseLiterals("<!DOCTYPE r [%p;]>", List.of("&e;")))
        .isInstanceOf(StoreException.class);
  }

  @Test
  void refusesAnExternalDtdWhoseEntitiesWouldBeDropped() {
    String document =
        "<!DOCTYPE r SYSTEM 'entities.dtd'>" + createDocument("<u:C rdf:about='u:&name;'/>");
    assertThatThrownBy(() -> ParsedQuads.parse(RdfFormat.RDF_XML, document))
        .hasMessageContaining("'entities.dtd' is not read");
  }
}
