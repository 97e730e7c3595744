package org.nunatak.sparql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.modify.request.UpdateData;
import org.apache.jena.sparql.util.IsoMatcher;
import org.apache.jena.update.Update;
import org.junit.jupiter.api.Test;

class DataUpdateParserTest {
  @Test
  void acceptsOnlyWhatJenaAcceptsWithSameQuads() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int iteration = 0; iteration < 40_000; iteration++) {
      String text =
          "PREFIX : <http://example.org/> "
              + List.of(
                      "INSERT DATA { :s :p %s }",
                      "delete data { GRAPH :g { :s :p%s. } };", "INSERT DATA { :s :p :o%s}")
                  .get(iteration % 3)
                  .formatted(RandomTokens.generateText(random));
      DataUpdate data = DataUpdate.parseRequest(text, DefaultPrefixes.NONE, _ -> {});
      if (data != null) {
        acceptedCount++;
        List<Update> expected =
            RandomTokens.parseOrNull(() ->
                JenaParser.parseUpdate(
                        text,
                        "http://example.org/",
                        DefaultPrefixes.NONE,
                        ParsedSize.createForIris(0, _ -> {}))
                    .getOperations());
        assertThat(expected).as(text).hasSameSizeAs(data.blocks());
        for (int index = 0; index < expected.size(); index++) {
          List<Quad> expectedQuads = ((UpdateData) expected.get(index)).getQuads();
          assertThat(
                  IsoMatcher.isomorphic(toDataset(toQuads(data, index)), toDataset(expectedQuads)))
              .as(text)
              .isTrue();
        }
      }
    }
    assertThat(acceptedCount).isGreaterThan(2000);
  }

  private static DatasetGraph toDataset(List<Quad> quads) {
    DatasetGraph dataset = DatasetGraphFactory.create();
    quads.forEach(dataset::add);
    return dataset;
  }

  private static List<Quad> toQuads(DataUpdate data, int blockIndex) {
    List<Node> nodes =
        IntStream.of(data.blocks().get(blockIndex).quadTerms())
            .mapToObj(
                index -> index < 0 ? Quad.defaultGraphNodeGenerated : data.terms().getNode(index))
            .toList();
    return Lists.partition(nodes, 4).stream()
        .map(quad -> Quad.create(quad.get(3), quad.get(0), quad.get(1), quad.get(2)))
        .toList();
  }
}
