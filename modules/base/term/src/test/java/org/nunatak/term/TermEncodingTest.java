package org.nunatak.term;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.TreeMap;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TermEncodingTest {
  private final TermDictionary dictionary = new MemoryDictionary();

  @ParameterizedTest
  @CsvSource({
    "0,integer,true",
    "-17,integer,true",
    "01,integer,false",
    "+1,integer,false",
    "-0,integer,false",
    "99999999999999999999,integer,false",
    "127,byte,true",
    "128,byte,false",
    "1.50,decimal,true",
    "1.,decimal,false",
    "-0.0,decimal,false",
    "0.1234567,decimal,false",
    "0.0015,double,true",
    "1.5e-03,double,true",
    "1.0E0,float,true",
    "15E1,double,false",
    "NaN,double,false",
    "true,boolean,true",
    "1,boolean,false",
    "2024-02-29,date,true",
    "2023-02-29,date,false",
    "0001-01-01T00:00:00+14:00,dateTime,true",
    "9999-12-31T23:59:59.990-14:00,dateTime,true",
    "2020-01-01T24:00:00,dateTime,false",
    "2020-01-01T00:00:00-00:00,dateTime,false"
  })
  void inlinesOnlyExactSpellings(String lexicalForm, String type, boolean expectedInline) {
    assertThat(TermIds.isInline(checkRoundTrip(createLiteral(lexicalForm, type))))
        .isEqualTo(expectedInline);
  }

  @ParameterizedTest
  @CsvSource({
    "http://purl.obolibrary.org/obo/GO_0008150,true",
    "http://rdf.ebi.ac.uk/resource/chembl/molecule/CHEMBL25,true",
    "https://w3id.org/item/0,true",
    "http://example.org/1234567890123,false",
    "https://doi.org/10.1000/182,false",
    "urn:uuid:f81d4fae-7dec-11d0-a765-001234567890,false",
    "http://example.org/hash/fadebe12,false",
    "http://example.org/key/xKqPzRtWmn7,false",
    "http://example.org/paper/12/author/3,false",
    "http://purl.uniprot.org/uniprot/Q9Y6K9,false"
  })
  void rejectsPrefixesThatAreIdentifiers(String iri, boolean expectedTemplated) {
    assertThat(TermIds.isTemplated(checkRoundTrip(NodeFactory.createURI(iri))))
        .isEqualTo(expectedTemplated);
  }

  @Test
  void mutatedLiteralsRoundTrip() {
    Random random = new Random(1);
    String[][] seeds = {
      {"-120", "integer"},
      {"100", "short"},
      {"-10.050", "decimal"},
      {"0.00120", "double"},
      {"-1.20e-05", "double"},
      {"0.0E0", "double"},
      {"1.5E+10", "float"},
      {"2020-02-29-05:30", "date"},
      {"1999-12-31T23:59:59.10+01:00", "dateTime"}
    };
    String alphabet = "000112359.-+eE:ZT";
    for (int iteration = 0; iteration < 200_000; iteration++) {
      String[] seed = seeds[iteration % seeds.length];
      StringBuilder text = new StringBuilder(seed[0]);
      for (int editCount = random.nextInt(4); editCount > 0; editCount--) {
        int index = random.nextInt(text.length() + 1);
        String replacement = "" + alphabet.charAt(random.nextInt(alphabet.length()));
        text.replace(index, index + random.nextInt(3), random.nextInt(4) == 0 ? "" : replacement);
      }
      byte[] term = TermNodes.toBytes(createLiteral(text.toString(), seed[1]));
      long id = InlineLiterals.encode(term, 0, term.length);
      if (id != TermIds.UNBOUND) {
        assertThat(dictionary.getTerms(new long[] {id}, 1).data()).as("%s", text).isEqualTo(term);
      }
    }
  }

  @Test
  void doubleIdsFollowValueOrder() {
    Random random = new Random(2);
    TreeMap<Long, Double> valuesById = new TreeMap<>();
    for (int iteration = 0; iteration < 5000; iteration++) {
      double value = random.nextGaussian() * Math.pow(10, random.nextInt(-25, 25));
      String text = String.format(Locale.ROOT, "%." + random.nextInt(12) + "e", value);
      long id = checkRoundTrip(createLiteral(text, "double"));
      assertThat(InlineDoubles.getValue(id)).isEqualTo(Double.parseDouble(text));
      assertThat(InlineDoubles.getValue(checkRoundTrip(createLiteral(text, "float"))))
          .isEqualTo(Float.parseFloat(text));
      valuesById.put(id, Double.parseDouble(text));
    }
    assertThat(List.copyOf(valuesById.values())).isSorted();
  }

  @Test
  void equalTermsHaveEqualBytes() {
    assertThat(TermNodes.toBytes(createLiteral("a", "string")))
        .isEqualTo(TermNodes.toBytes(NodeFactory.createLiteralString("a")));
    TermBatchBuilder builder = new TermBatchBuilder();
    byte[] tag = "ZH-hANT-tw-X-AB".getBytes(StandardCharsets.UTF_8);
    builder.appendByte(TermBytes.STRING).appendByte('a').finishLanguageString(tag, 0, tag.length);
    assertThat(builder.build().data())
        .isEqualTo(TermNodes.toBytes(NodeFactory.createLiteralLang("a", "zh-Hant-TW-x-ab")));
  }

  @Test
  void keepsUnusualTextAndRejectsUnpairedSurrogates() {
    checkRoundTrip(NodeFactory.createLiteralLang("a\0@b\r\n\uD83E\uDDEC", "en"));
    checkRoundTrip(TermNodes.createTypedLiteral("", "http://example.org/type"));
    checkRoundTrip(NodeFactory.createBlankNode("b1"));
    assertThatThrownBy(() -> TermNodes.toBytes(NodeFactory.createLiteralString("\uD83E")))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private long checkRoundTrip(Node node) {
    TermBatch terms = TermBatch.fromNodes(List.of(node));
    long[] ids = dictionary.internTerms(terms);
    assertThat(dictionary.getTerms(ids, 1).getNode(0)).isEqualTo(node);
    assertThat(TermIds.getKind(ids[0])).isEqualTo(TermBytes.getKind(terms.data()[0]));
    return ids[0];
  }

  private static Node createLiteral(String lexicalForm, String type) {
    return TermNodes.createTypedLiteral(lexicalForm, XsdType.NAMESPACE + type);
  }
}
