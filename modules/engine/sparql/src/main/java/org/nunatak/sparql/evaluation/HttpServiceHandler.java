package org.nunatak.sparql.evaluation;

import java.io.ByteArrayInputStream;
import java.net.URLEncoder;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.query.ResultSet;
import org.apache.jena.riot.ResultSetMgr;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.apache.jena.sparql.algebra.op.OpService;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingBuilder;
import org.nunatak.expression.BlankNodeLabels;
import org.nunatak.load.parse.LoadableTerms;
import org.nunatak.query.ServiceHandler;
import org.nunatak.query.execution.ServiceInputs;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.sparql.ResultFormat;
import org.nunatak.sparql.syntax.ServiceSource;

/** Evaluates SERVICE patterns with the SPARQL protocol. */
record HttpServiceHandler(RemoteClient client, Deadline deadline) implements ServiceHandler {
  private static final long RESPONSE_BYTE_LIMIT = 32 << 20;

  @Override
  public List<Binding> callService(Node endpoint, OpService service, ServiceInputs inputs) {
    String url = endpoint.isURI() ? endpoint.getURI() : endpoint.toString();
    String query = ServiceSource.createQuery(service, inputs);
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .header("Content-Type", "application/x-www-form-urlencoded")
            .header(
                "Accept",
                ResultFormat.JSON.getMediaType()
                    + ", "
                    + ResultFormat.XML.getMediaType()
                    + ";q=0.9")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "query=" + URLEncoder.encode(query, StandardCharsets.UTF_8)));
    HttpResponse<byte[]> response =
        client.sendRequest(
            url, request, HttpResponse.BodyHandlers.ofByteArray(), RESPONSE_BYTE_LIMIT, deadline);
    checkComplete(url, response.headers());
    try {
      return readSolutions(response);
    } catch (RuntimeException exception) {
      // The JSON and XML readers throw several unrelated exception types.
      throw RemoteClient.createFailure(url, "invalid result: " + exception.getMessage());
    }
  }

  /** Virtuoso answers 200 also if its row limit or its timeout has cut the result. */
  private static void checkComplete(String url, HttpHeaders headers) {
    Optional<String> rowLimit = headers.firstValue("X-SPARQL-MaxRows");
    if (rowLimit.isPresent()) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the result of <%s> is partial: it has reached the endpoint's limit of %s rows"
              .formatted(url, rowLimit.get()));
    }
    if (headers.allValues("X-SQL-State").contains("S1TAT")) {
      throw RemoteClient.createFailure(
          url, "the result is partial, because the endpoint timed out");
    }
  }

  private static List<Binding> readSolutions(HttpResponse<byte[]> response) {
    ResultSet results =
        ResultSetMgr.read(
            new ByteArrayInputStream(response.body()),
            RemoteClient.getMediaType(response).endsWith("xml")
                ? ResultSetLang.RS_XML
                : ResultSetLang.RS_JSON);
    // Labels are scoped to the response, so they must not match stored blank nodes.
    Map<Node, Node> blankNodes = new HashMap<>();
    List<Binding> solutions = new ArrayList<>();
    while (results.hasNext()) {
      BindingBuilder solution = BindingBuilder.create();
      results
          .nextBinding()
          .forEach((Var variable, Node node) ->
              solution.add(
                  variable,
                  node.isBlank()
                      ? blankNodes.computeIfAbsent(node, _ -> createBlankNode())
                      : checkNode(node)));
      solutions.add(solution.build());
    }
    return solutions;
  }

  private static Node checkNode(Node node) {
    LoadableTerms.checkNode(node);
    return node;
  }

  private static Node createBlankNode() {
    return NodeFactory.createBlankNode(
        new String(BlankNodeLabels.createLabel(), StandardCharsets.UTF_8));
  }
}
