package org.nunatak.server.protocol;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.ModelFactory;
import org.apache.jena.rdf.model.Property;
import org.apache.jena.rdf.model.Resource;
import org.apache.jena.riot.RDFDataMgr;
import org.apache.jena.riot.RDFLanguages;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.sparql.QueryForm;

/** The SPARQL 1.1 Service Description, which a GET without a query returns. */
final class ServiceDescription {
  private static final String NAMESPACE = "http://www.w3.org/ns/sparql-service-description#";
  private static final String FORMAT_NAMESPACE = "http://www.w3.org/ns/formats/";

  private ServiceDescription() {}

  static void sendDescription(HttpExchange exchange) {
    String mediaType =
        new ResultResponse(exchange, QueryForm.DESCRIBE, LongUnaryOperator.identity())
            .getFormat()
            .getMediaType();
    Model model =
        ModelFactory.createDefaultModel()
            .setNsPrefix("sd", NAMESPACE)
            .setNsPrefix("formats", FORMAT_NAMESPACE);
    Resource service = model.createResource(model.createResource(NAMESPACE + "Service"));
    addValues(service, "endpoint", "", List.of(exchange.getUrl()));
    addValues(
        service,
        "supportedLanguage",
        NAMESPACE,
        List.of("SPARQL10Query", "SPARQL11Query", "SPARQL11Update"));
    addValues(service, "feature", NAMESPACE, List.of("BasicFederatedQuery"));
    addValues(
        service, "defaultEntailmentRegime", "http://www.w3.org/ns/entailment/", List.of("Simple"));
    addValues(
        service,
        "resultFormat",
        FORMAT_NAMESPACE,
        List.of(
            "SPARQL_Results_JSON",
            "SPARQL_Results_XML",
            "SPARQL_Results_CSV",
            "SPARQL_Results_TSV",
            "Turtle",
            "N-Triples",
            "JSON-LD",
            "RDF_XML"));
    addValues(
        service,
        "inputFormat",
        FORMAT_NAMESPACE,
        List.of("N-Triples", "N-Quads", "Turtle", "TriG", "RDF_XML", "JSON-LD"));
    RDFDataMgr.write(
        exchange.openResponseBody(mediaType), model, RDFLanguages.contentTypeToLang(mediaType));
  }

  private static void addValues(
      Resource service, String propertyName, String namespace, List<String> names) {
    Model model = service.getModel();
    Property property = model.createProperty(NAMESPACE, propertyName);
    names.forEach(name -> service.addProperty(property, model.createResource(namespace + name)));
  }
}
