package org.nunatak.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Sets;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.apache.jena.graph.Node;
import org.apache.jena.vocabulary.RDF;
import org.junit.jupiter.api.Test;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Link;
import org.nunatak.bench.graph.Profile;
import org.nunatak.bench.graph.ReleaseWriter;
import org.nunatak.bench.graph.Schema;
import org.nunatak.bench.graph.Shard;

class GeneratorTest {
  private static final LifeScienceGraph GRAPH = new LifeScienceGraph(7, 100_000, Profile.STANDARD);

  private static List<String> generateLines(LifeScienceGraph graph, Shard shard)
      throws IOException {
    return new String(JenaStore.generateTriples(graph, shard), StandardCharsets.UTF_8)
        .lines()
        .toList();
  }

  private static List<String> getSubjectIris(LifeScienceGraph graph) throws IOException {
    return generateLines(graph, Shard.WHOLE).stream()
        .map(line -> line.substring(1, line.indexOf('>')))
        .distinct()
        .toList();
  }

  @Test
  void writesDistinctTriplesOfTheRequestedSizeAndTypeShare() throws IOException {
    JenaStore store = new JenaStore();
    store.loadLastRelease(GRAPH);
    assertThat(store.graph.size())
        .isEqualTo(generateLines(GRAPH, Shard.WHOLE).size())
        .isCloseTo(100_000, within(1_000));
    long typeCount = store.graph.stream(Node.ANY, RDF.Nodes.type, Node.ANY).count();
    assertThat(typeCount / 100_000.0).isCloseTo(1 / 6.0, within(0.01));
  }

  @Test
  void shardsPartitionTheGraph() throws IOException {
    List<String> union = new ArrayList<>();
    for (int index = 0; index < 7; index++) {
      union.addAll(generateLines(GRAPH, new Shard(index, 7)));
    }
    assertThat(union.stream().sorted().toList())
        .isEqualTo(generateLines(GRAPH, Shard.WHOLE).stream().sorted().toList());
  }

  private static Set<String> generateRevision(int revision) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new ReleaseWriter(GRAPH, 2, revision).writeShard(Shard.WHOLE, output, _ -> {});
    return output.toString(StandardCharsets.UTF_8).lines().collect(Collectors.toSet());
  }

  @Test
  void revisionsDifferInOnePercent() throws IOException {
    Set<String> first = generateRevision(1);
    Set<String> second = generateRevision(2);
    assertThat(Sets.difference(first, second)).hasSizeBetween(300, 700);
    assertThat(Sets.difference(second, first)).hasSizeBetween(300, 700);
  }

  @Test
  void seedDeterminesTheOutput() throws IOException {
    byte[] expected = JenaStore.generateTriples(GRAPH, Shard.WHOLE);
    assertThat(
            Arrays.equals(
                JenaStore.generateTriples(
                    new LifeScienceGraph(7, 100_000, Profile.STANDARD), Shard.WHOLE),
                expected))
        .isTrue();
    assertThat(
            Arrays.equals(
                JenaStore.generateTriples(
                    new LifeScienceGraph(8, 100_000, Profile.STANDARD), Shard.WHOLE),
                expected))
        .isFalse();
  }

  @Test
  void deltaFilesShareNewTerms() throws IOException {
    LifeScienceGraph delta = GRAPH.addDelta(1, 50_000);
    Set<String> first = getAuthorIris(delta, new Shard(0, 20));
    assertThat(first)
        .containsAnyElementsOf(getAuthorIris(delta, new Shard(19, 20)))
        .doesNotContainAnyElementsOf(getAuthorIris(GRAPH, Shard.WHOLE));
  }

  private static Set<String> getAuthorIris(LifeScienceGraph graph, Shard shard) throws IOException {
    return generateLines(graph, shard).stream()
        .filter(line -> line.contains("/creator> "))
        .map(line -> line.substring(line.lastIndexOf('<')))
        .collect(Collectors.toSet());
  }

  @Test
  void opaqueIrisAreNeverPrefixPlusNumber() throws IOException {
    String numbered = ".*/[A-Za-z_]*\\d+";
    List<String> iris = getSubjectIris(GRAPH);
    assertThat((double) iris.stream().filter(iri -> iri.matches(numbered)).count() / iris.size())
        .isBetween(0.2, 2 / 3.0);
    assertThat(getSubjectIris(new LifeScienceGraph(7, 100_000, Profile.OPAQUE)))
        .hasSameSizeAs(iris)
        .noneMatch(iri -> iri.matches(numbered));
  }

  @Test
  void compactProfileHasAsManyTriplesAndEntitiesButFewerTexts() throws IOException {
    LifeScienceGraph compact = new LifeScienceGraph(7, 100_000, Profile.COMPACT);
    List<String> lines = generateLines(compact, Shard.WHOLE);
    assertThat(Set.copyOf(lines)).hasSize(generateLines(GRAPH, Shard.WHOLE).size() + 1);
    assertThat(getSubjectIris(compact)).hasSameSizeAs(getSubjectIris(GRAPH));
    List<String> comments =
        lines.stream()
            .filter(line -> line.contains("#comment> "))
            .map(line -> line.substring(line.indexOf('"')))
            .toList();
    assertThat(Set.copyOf(comments).size()).isLessThan(comments.size() * 2 / 3);
  }

  @Property(tries = 20, seed = "1")
  void sourcesInvertTargets(
      @ForAll long seed, @ForAll @LongRange(min = 1_000, max = 200_000) long tripleCount) {
    LifeScienceGraph graph =
        new LifeScienceGraph(seed, tripleCount, Profile.STANDARD).addDelta(2, tripleCount);
    Link link = Schema.PAPER_CITATION;
    assertThat(
            graph
                .streamEntities(Kind.PAPER)
                .boxed()
                .flatMap(target ->
                    Arrays.stream(graph.getSources(link, target))
                        .mapToObj(source -> source + " " + target))
                .sorted()
                .toList())
        .isEqualTo(
            graph
                .streamEntities(Kind.PAPER)
                .boxed()
                .flatMap(source ->
                    Arrays.stream(graph.getTargets(link, source))
                        .mapToObj(target -> source + " " + target))
                .sorted()
                .toList());
  }
}
