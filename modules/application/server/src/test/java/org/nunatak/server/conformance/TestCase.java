package org.nunatak.server.conformance;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.RDFList;
import org.apache.jena.rdf.model.RDFNode;
import org.apache.jena.rdf.model.Resource;
import org.apache.jena.rdf.model.Statement;
import org.apache.jena.riot.RDFDataMgr;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;

/** An entry of a W3C test manifest. */
record TestCase(String name, String type, Resource entry) {
  static final String MANIFEST = "http://www.w3.org/2001/sw/DataAccess/tests/test-manifest#";
  static final String QUERY = "http://www.w3.org/2001/sw/DataAccess/tests/test-query#";
  static final String UPDATE = "http://www.w3.org/2009/sparql/tests/test-update#";

  /** A file that belongs in a graph; a null graph IRI is the default graph. */
  record GraphFile(String graphIri, String fileIri) {}

  static List<TestCase> readManifest(Path manifest) {
    Model model = RDFDataMgr.loadModel(manifest.toUri().toString());
    List<TestCase> cases = new ArrayList<>();
    for (RDFNode list :
        model.listObjectsOfProperty(model.createProperty(MANIFEST + "entries")).toList()) {
      for (RDFNode node : list.as(RDFList.class).asJavaList()) {
        Resource entry = node.asResource();
        String name =
            manifest.getParent().getFileName() + "/" + entry.toString().replaceFirst(".*#", "");
        cases.add(
            new TestCase(name, entry.getPropertyResourceValue(RDF.type).getLocalName(), entry));
      }
    }
    return cases;
  }

  static List<Resource> getValues(Resource subject, String propertyIri) {
    return subject
        .listProperties(subject.getModel().createProperty(propertyIri))
        .mapWith(Statement::getResource)
        .toList();
  }

  /** Returns the request in the file {@code fileIri}, with that IRI as its base. */
  static String readRequest(String fileIri) throws IOException {
    return "BASE <" + fileIri + "> " + Files.readString(Path.of(URI.create(fileIri)));
  }

  /** Returns the files of the dataset that {@code subject} describes in {@code namespace}. */
  static List<GraphFile> getGraphFiles(Resource subject, String namespace) {
    List<GraphFile> files = new ArrayList<>();
    getValues(subject, namespace + "data")
        .forEach(file -> files.add(new GraphFile(null, file.getURI())));
    for (Resource graph : getValues(subject, namespace + "graphData")) {
      files.add(
          graph.isURIResource()
              ? new GraphFile(graph.getURI(), graph.getURI())
              : new GraphFile(
                  graph.getProperty(RDFS.label).getString(),
                  getValues(graph, namespace + "graph").getFirst().getURI()));
    }
    return files;
  }

  Resource getAction() {
    return getValues(entry, MANIFEST + "action").getFirst();
  }

  Resource getResult() {
    return getValues(entry, MANIFEST + "result").getFirst();
  }

  /** Returns whether the test applies to the regime whose IRI ends in {@code localName}. */
  boolean hasEntailmentRegime(String localName) {
    return getValues(
            getAction(), "http://www.w3.org/ns/sparql-service-description#entailmentRegime")
        .stream()
        .flatMap(value ->
            value.isAnon() ? value.as(RDFList.class).asJavaList().stream() : Stream.of(value))
        .anyMatch(
            regime -> regime.toString().equals("http://www.w3.org/ns/entailment/" + localName));
  }

  boolean hasLaxCardinality() {
    return !getValues(entry, MANIFEST + "resultCardinality").isEmpty();
  }
}
