package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.jena.riot.Lang;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nunatak.load.ParsedQuads;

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

  @Test
  void refusesAnExternalDtdWhoseEntitiesWouldBeDropped() {
    String document =
        "<!DOCTYPE r SYSTEM 'entities.dtd'>" + createDocument("<u:C rdf:about='u:&name;'/>");
    assertThatThrownBy(() -> ParsedQuads.parse(RdfFormat.RDF_XML, document))
        .hasMessageContaining("'entities.dtd' is not read");
  }
}
