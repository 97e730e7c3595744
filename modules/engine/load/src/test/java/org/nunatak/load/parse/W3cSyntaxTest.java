package org.nunatak.load.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.Property;
import org.apache.jena.rdf.model.RDFList;
import org.apache.jena.rdf.model.Resource;
import org.apache.jena.rdf.model.ResourceFactory;
import org.apache.jena.riot.RDFDataMgr;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.DatasetGraphFactory;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.util.IsoMatcher;
import org.apache.jena.vocabulary.RDF;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.nunatak.load.ParsedQuads;
import org.nunatak.runtime.StoreException;

/** Runs the W3C suites and parses the real data under {@code NUNATAK_TEST_DATA}. */
class W3cSyntaxTest {
  private static final String MANIFEST =
      "http://www.w3.org/2001/sw/DataAccess/tests/test-manifest#";
  private static final Property ENTRIES = ResourceFactory.createProperty(MANIFEST, "entries");
  private static final Property ACTION = ResourceFactory.createProperty(MANIFEST, "action");
  private static final Property RESULT = ResourceFactory.createProperty(MANIFEST, "result");

  private static Path getTestData() {
    String directory = System.getenv("NUNATAK_TEST_DATA");
    assumeTrue(directory != null, "NUNATAK_TEST_DATA is not set");
    return Path.of(directory);
  }

  @TestFactory
  Stream<DynamicTest> passesTheSuites() {
    Path root = getTestData().resolve("w3c/rdf/rdf11");
    return Stream.of("rdf-n-triples", "rdf-n-quads", "rdf-turtle", "rdf-trig")
        .flatMap(suite -> listTests(root, suite));
  }

  private static Stream<DynamicTest> listTests(Path root, String suite) {
    Model manifest = RDFDataMgr.loadModel(root.resolve(suite).resolve("manifest.ttl").toString());
    return manifest.listObjectsOfProperty(ENTRIES).next().as(RDFList.class).asJavaList().stream()
        .map(entry ->
            DynamicTest.dynamicTest(entry.toString(), () -> runTest(suite, entry.asResource())));
  }

  private static void runTest(String suite, Resource test) throws IOException {
    Path action = getFile(test, ACTION);
    String name = action.getFileName().toString();
    RdfSource source =
        RdfSource.of(
            name,
            RdfFormat.findByFileName(name),
            "https://w3c.github.io/rdf-tests/rdf/rdf11/%s/%s".formatted(suite, name),
            null);
    byte[] bytes = Files.readAllBytes(action);
    if (test.getPropertyResourceValue(RDF.type).getLocalName().contains("Negative")) {
      assertThatThrownBy(() -> ParsedQuads.parse(source, bytes), name)
          .isInstanceOf(StoreException.class)
          .hasMessageStartingWith(name + ", line ")
          .hasMessage(catchThrowable(() -> ParsedQuads.parseParts(source, bytes, 1)).getMessage());
      return;
    }
    List<Quad> quads = ParsedQuads.parse(source, bytes);
    if (test.hasProperty(RESULT) || source.format().isLineBased()) {
      Path expectedFile = test.hasProperty(RESULT) ? getFile(test, RESULT) : action;
      assertIsomorphic(quads, expectedFile);
      assertIsomorphic(ParsedQuads.parseParts(source, bytes, 1), expectedFile);
    }
  }

  @TestFactory
  Stream<DynamicTest> parsesRealDataLikeJena() {
    Path root = getTestData().resolve("real-data");
    return Stream.of(
            "aop-wiki-cross-references.ttl",
            "nanopublications-participation.nq",
            "relation-ontology.owl",
            "wikipathways-WP5115.ttl")
        .map(name ->
            DynamicTest.dynamicTest(
                name,
                () -> {
                  Path file = root.resolve(name);
                  List<Quad> quads =
                      ParsedQuads.parseParts(
                          RdfSource.of(
                              name, RdfFormat.findByFileName(name), file.toUri().toString(), null),
                          Files.readAllBytes(file),
                          4096);
                  DatasetGraph expected = RDFDataMgr.loadDatasetGraph(file.toString());
                  assertThat(
                          toDataset(quads)
                              .getDefaultGraph()
                              .isIsomorphicWith(expected.getDefaultGraph()))
                      .isTrue();
                  assertThat((long) Set.copyOf(quads).size()).isEqualTo(expected.stream().count());
                }));
  }

  private static void assertIsomorphic(List<Quad> quads, Path expectedFile) {
    assertThat(
            IsoMatcher.isomorphic(
                toDataset(quads), RDFDataMgr.loadDatasetGraph(expectedFile.toString())))
        .as("%s equals %s", expectedFile, quads)
        .isTrue();
  }

  private static DatasetGraph toDataset(List<Quad> quads) {
    DatasetGraph dataset = DatasetGraphFactory.create();
    quads.forEach(dataset::add);
    return dataset;
  }

  private static Path getFile(Resource test, Property property) {
    return Path.of(URI.create(test.getPropertyResourceValue(property).getURI()));
  }
}
