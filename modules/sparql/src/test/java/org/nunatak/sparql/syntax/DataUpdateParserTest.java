package org.nunatak.sparql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.modify.request.UpdateData;
import org.junit.jupiter.api.Test;

class DataUpdateParserTest {
  @Test
  void acceptsOnlyWhatJenaAcceptsWithSameQuads() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int iteration = 0; iteration < 100_000; iteration++) {
      String text =
          "PREFIX : <http://example.org/> "
              + List.of(
                      "INSERT DATA { :s :p %s }",
                      "delete data { GRAPH :g { :s :p%s. } };", "INSERT DATA { :s :p :o%s}")
                  .get(iteration % 3)
                  .formatted(RandomTokens.generateText(random));
      UpdateSyntax.Data data = new DataUpdateParser(new Lexer(text)).parseRequest();
      if (data != null) {
        acceptedCount++;
        List<Quad> expected =
            RandomTokens.parseOrNull(() ->
                ((UpdateData) JenaParser.parseUpdate(text, "http://example.org/").getFirst())
                    .getQuads());
        assertThat(toQuads(data)).as(text).isEqualTo(expected);
      }
    }
    assertThat(acceptedCount).isGreaterThan(5000);
  }

  private static List<Quad> toQuads(UpdateSyntax.Data data) {
    List<Node> nodes =
        IntStream.of(data.blocks().getFirst().quadTerms())
            .mapToObj(
                index -> index < 0 ? Quad.defaultGraphNodeGenerated : data.terms().getNode(index))
            .toList();
    return Lists.partition(nodes, 4).stream()
        .map(quad -> Quad.create(quad.get(3), quad.get(0), quad.get(1), quad.get(2)))
        .toList();
  }
}
