package org.nunatak.server;

import java.io.IOException;
import java.util.List;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.AuditLog;
import org.nunatak.runtime.Deadline;
import org.nunatak.server.http.HttpException;
import org.nunatak.server.http.HttpExchange;
import org.nunatak.server.http.Parameters;
import org.nunatak.server.http.Role;
import org.nunatak.server.http.Routes;
import org.nunatak.server.security.RoleDefinition;
import org.nunatak.shacl.ShapeAdministration;
import org.nunatak.shacl.ShapeReport;

/** Lists and changes the bindings of SHACL shapes, and validates stored data. */
record ShapeRoutes(AdminRoutes adminRoutes, ShapeAdministration service) {
  private static final String PATH = "/shapes";
  private static final int DEFAULT_RESULT_LIMIT = 1000;
  private static final int MAX_RESULT_LIMIT = 100_000;

  void addTo(Routes routes) {
    routes.add("GET", PATH, Role.ADMIN, createHandler("shapes", this::listBindings));
    routes.add(
        "PUT",
        PATH,
        Role.ADMIN,
        createHandler("shapes", this::bindShapes),
        "shapes",
        "graph",
        "reference",
        "skip-validation");
    routes.add("DELETE", PATH, Role.ADMIN, createHandler("shapes", this::unbindShapes), "shapes");
    routes.add(
        "POST",
        "/validate",
        Role.WRITE,
        createHandler("validate", this::validateSnapshot),
        "shapes",
        "graph",
        "reference",
        "snapshot",
        "limit");
  }

  private Routes.Handler createHandler(String name, AdminRoutes.Operation operation) {
    return adminRoutes.createHandler(name, AdminRoutes.SCAN_BYTES, operation);
  }

  private void listBindings(HttpExchange exchange, Deadline deadline) throws IOException {
    List<ShapeRules.Binding> bindings = service.listBindings(deadline);
    try (Snapshot snapshot = adminRoutes.openSnapshot(exchange)) {
      exchange.sendJson(
          new ShapeListing(
              bindings.stream()
                  .map(binding ->
                      new ShapeListing.Binding(
                          binding.shapesIri(),
                          RoleDefinition.formatScope(binding.dataGraphs()),
                          RoleDefinition.formatScope(binding.getReferenceGraphs()),
                          service.isModified(binding, snapshot, deadline)))
                  .toList()));
    }
  }

  private void bindShapes(HttpExchange exchange, Deadline deadline) throws IOException {
    exchange.requireEmptyBody();
    ShapeRules.Binding binding;
    try (Snapshot snapshot = adminRoutes.openSnapshot(exchange)) {
      binding = createBinding(exchange, snapshot, deadline);
    }
    boolean skipsValidation = exchange.getParameters().getFlag("skip-validation");
    AuditLog.runAction(
        () -> service.bindShapes(binding, skipsValidation, deadline),
        AuditLog.startEvent("bind-shapes", exchange.getPrincipal().name())
            .addKeyValue("shapes", binding.shapesIri())
            .addKeyValue(
                "graphs", String.join(" ", RoleDefinition.formatScope(binding.dataGraphs())))
            .addKeyValue(
                "references",
                String.join(" ", RoleDefinition.formatScope(binding.getReferenceGraphs())))
            .addKeyValue("validated", !skipsValidation));
    exchange.setStatus(204);
  }

  private void unbindShapes(HttpExchange exchange, Deadline deadline) {
    String shapesIri = exchange.getParameters().getRequired("shapes");
    if (service.listBindings(deadline).stream()
        .noneMatch(binding -> binding.shapesIri().equals(shapesIri))) {
      throw new HttpException(404, "the graph <" + shapesIri + "> is not bound");
    }
    AuditLog.runAction(
        () -> service.unbindShapes(shapesIri, deadline),
        AuditLog.startEvent("unbind-shapes", exchange.getPrincipal().name())
            .addKeyValue("shapes", shapesIri));
    exchange.setStatus(204);
  }

  private void validateSnapshot(HttpExchange exchange, Deadline deadline) throws IOException {
    exchange.requireEmptyBody();
    Parameters parameters = exchange.getParameters();
    long resultLimit = parameters.getLong("limit").orElse(DEFAULT_RESULT_LIMIT);
    if (resultLimit < 1 || resultLimit > MAX_RESULT_LIMIT) {
      throw Parameters.createInvalidValueException(
          "limit", Long.toString(resultLimit), "1 to " + MAX_RESULT_LIMIT);
    }
    try (Snapshot snapshot = adminRoutes.openSnapshot(exchange)) {
      List<ShapeRules.Binding> bindings =
          parameters.get("shapes") == null
                  && parameters.getAll("graph").isEmpty()
                  && parameters.getAll("reference").isEmpty()
              ? service.listBindings(deadline)
              : List.of(createBinding(exchange, snapshot, deadline));
      if (bindings.isEmpty()) {
        throw new HttpException(
            400, "no shapes are bound; name the shapes and the graphs to validate");
      }
      ShapeReport report =
          service.validateSnapshot(bindings, snapshot, (int) resultLimit, deadline);
      exchange.setHeader(
          HttpExchange.RESULT_COUNT_HEADER, Integer.toString(report.getResultCount()));
      exchange.sendText("text/turtle", report.formatTurtle());
    }
  }

  private ShapeRules.Binding createBinding(
      HttpExchange exchange, Snapshot snapshot, Deadline deadline) {
    String shapesIri = exchange.getParameters().getRequired("shapes");
    GraphScope dataGraphs =
        RoleDefinition.parseScope("graph", exchange.getParameters().getAll("graph"));
    if (dataGraphs.isEmpty()) {
      throw new HttpException(400, "expected at least one graph: an IRI, PREFIX*, default, or *");
    }
    return service.createBinding(
        shapesIri,
        dataGraphs,
        RoleDefinition.parseScope("reference", exchange.getParameters().getAll("reference")),
        snapshot,
        deadline);
  }
}
