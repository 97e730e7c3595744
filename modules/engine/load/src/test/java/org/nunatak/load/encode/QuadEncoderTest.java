package org.nunatak.load.encode;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.nunatak.term.MemoryDictionary;
import org.nunatak.term.TermBatch;
import org.nunatak.term.TermNodes;
import org.nunatak.term.XsdType;

class QuadEncoderTest {
  private static final String[] PREFIXES = {
    "http://example.org/gene/",
    "http://example.org/GO_",
    "http://example.org/v2/",
    "urn:a1b",
    "http://example.org/gene/0",
    "urn:x:000000"
  };

  @Property(tries = 20, seed = "1")
  void givesTheIdsOfTheDictionary(@ForAll long seed) {
    Random random = new Random(seed);
    MemoryDictionary dictionary = new MemoryDictionary();
    QuadEncoder encoder = new QuadEncoder(dictionary::internTerms, 1L << random.nextInt(8, 20));
    for (int round = 0; round < 20; round++) {
      TermBatch batch =
          TermBatch.fromNodes(Stream.generate(() -> generateTerm(random)).limit(400).toList());
      assertThat(encoder.encodeQuads(batch))
          .isEqualTo(dictionary.findIds(batch, 0))
          .doesNotContain(0);
    }
  }

  private static Node generateTerm(Random random) {
    String number = String.valueOf(random.nextLong(1L << random.nextInt(50)));
    return switch (random.nextInt(5)) {
      case 0 -> NodeFactory.createLiteralString(number);
      case 1 ->
          TermNodes.createTypedLiteral(
              (random.nextBoolean() ? "0" : "") + number, XsdType.INTEGER.getIri());
      default -> NodeFactory.createURI(PREFIXES[random.nextInt(PREFIXES.length)] + number);
    };
  }
}
