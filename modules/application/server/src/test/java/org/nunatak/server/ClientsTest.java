package org.nunatak.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.Authenticator;
import java.net.PasswordAuthentication;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.http.impl.client.HttpClients;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdfconnection.RDFConnection;
import org.apache.jena.rdfconnection.RDFConnectionRemote;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.eclipse.rdf4j.model.IRI;
import org.eclipse.rdf4j.model.Statement;
import org.eclipse.rdf4j.model.util.Values;
import org.eclipse.rdf4j.repository.RepositoryConnection;
import org.eclipse.rdf4j.repository.sparql.SPARQLRepository;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.nunatak.server.security.TrustedCertificates;

/** Unmodified third-party clients, over HTTPS and with authentication. */
class ClientsTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER = ClusterExtension.createSecuredCluster(1);

  private final String url = CLUSTER.getCluster().getUrl(0);
  private final Path caFile = CLUSTER.getCredentials().getCaFile();

  @Test
  void servesJena() throws Exception {
    char[] token = CLUSTER.readToken("write").toCharArray();
    Authenticator authenticator =
        new Authenticator() {
          @Override
          protected PasswordAuthentication getPasswordAuthentication() {
            return new PasswordAuthentication("write", token);
          }
        };
    Model model =
        RDFParser.fromString(
                "<urn:example:s> <urn:example:p> 'α'@el, 007, [ <urn:example:p> 1.50 ] .",
                Lang.TURTLE)
            .toModel();
    try (HttpClient httpClient =
            HttpClient.newBuilder()
                .sslContext(TrustedCertificates.createSslContext(caFile))
                .authenticator(authenticator)
                .build();
        RDFConnection connection =
            RDFConnectionRemote.service(url)
                .queryEndpoint("sparql")
                .updateEndpoint("update")
                .gspEndpoint("data")
                .httpClient(httpClient)
                .build()) {
      connection.put("urn:example:jena", model);
      assertThat(connection.fetch("urn:example:jena").isIsomorphicWith(model)).isTrue();
      assertThat(
              connection
                  .queryConstruct("CONSTRUCT { ?s ?p ?o } FROM <urn:example:jena> { ?s ?p ?o }")
                  .isIsomorphicWith(model))
          .isTrue();

      connection.update("DELETE WHERE { GRAPH <urn:example:jena> { <urn:example:s> ?p ?o } }");
      List<String> values = new ArrayList<>();
      connection.querySelect(
          "SELECT ?o { GRAPH <urn:example:jena> { ?s ?p ?o } }",
          row -> values.add(row.getLiteral("o").getLexicalForm()));
      assertThat(values).containsExactly("1.50");

      connection.delete("urn:example:jena");
      assertThat(connection.queryAsk("ASK { GRAPH <urn:example:jena> { ?s ?p ?o } }")).isFalse();

      connection.loadDataset(
          RDFParser.fromString(
                  "<urn:example:quads> { <urn:example:s> <urn:example:p> 1 }", Lang.TRIG)
              .toDataset());
      assertThat(connection.fetch("urn:example:quads").size()).isOne();
    }
  }

  @Test
  void servesRdf4j() throws Exception {
    SPARQLRepository repository = new SPARQLRepository(url + "/sparql", url + "/update");
    repository.setHttpClient(
        HttpClients.custom().setSSLContext(TrustedCertificates.createSslContext(caFile)).build());
    repository.setUsernameAndPassword("write", CLUSTER.readToken("write"));
    IRI subject = Values.iri("urn:example:rdf4j");
    try (RepositoryConnection connection = repository.getConnection()) {
      connection.add(subject, subject, Values.literal("β\n", "el"));
      assertThat(connection.getStatements(subject, null, null).stream().map(Statement::getObject))
          .containsExactly(Values.literal("β\n", "el"));
      assertThat(
              connection
                  .prepareTupleQuery("SELECT * { <urn:example:rdf4j> ?p ?o }")
                  .evaluate()
                  .stream()
                  .map(row -> row.getValue("p")))
          .containsExactly(subject);

      connection.remove(subject, null, null);
      assertThat(connection.hasStatement(subject, null, null, false)).isFalse();
    } finally {
      repository.shutDown();
    }
  }

  @Test
  void servesSparqlWrapperAndRdflib() throws Exception {
    Map<String, String> environment =
        Map.of(
            "NUNATAK_TOKEN",
            CLUSTER.readToken("write"),
            "SSL_CERT_FILE",
            caFile.toString(),
            "PYTHONUTF8",
            "1");

    assertThat(
            Programs.runCommand(
                environment,
                Programs.requirePython("SPARQLWrapper, rdflib"),
                "../../../docs/examples/clients.py",
                url,
                "write"))
        .containsExactly("TNF-α", "1", "\"cytokine\"@en");
  }

  @Test
  void servesCurl(@TempDir Path directory) throws Exception {
    Programs.requireExecutable("curl");
    Path options =
        Files.writeString(
            directory.resolve("curlrc"),
            "cacert = %s\noauth2-bearer = %s\ncompressed\n"
                .formatted(caFile, CLUSTER.readToken("write")));
    CLUSTER
        .createClient(0, "write")
        .sendUpdate("INSERT DATA { <urn:example:counter> <urn:example:value> 41 }");

    assertThat(
            Programs.runCommand(
                Map.of(),
                "../../../docs/examples/increment.sh",
                url,
                "--config",
                options.toString()))
        .containsExactly("42");
  }
}
