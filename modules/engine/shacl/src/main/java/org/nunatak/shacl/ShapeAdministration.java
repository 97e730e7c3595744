package org.nunatak.shacl;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.read.QuadPages;
import org.nunatak.gateway.snapshot.Snapshot;
import org.nunatak.gateway.snapshot.SnapshotService;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.Codecs;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.StoreException;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;
import org.nunatak.term.TermBatch;

/** Binds shapes graphs to data graphs, and validates stored data. Thread-safe; methods block. */
public final class ShapeAdministration {
  /** Every checkpoint of the log and of a replica repeats the bindings. */
  private static final int BINDING_BYTE_LIMIT = 512 << 10;

  private static final long SHAPES_MEMORY_LIMIT = 32L * BINDING_BYTE_LIMIT;

  /** A validation makes each lookup in every one of them. */
  private static final int REFERENCE_GRAPH_LIMIT = 16;

  private final ShapeContext context;
  private final Gateway gateway;

  ShapeAdministration(ShapeContext context) {
    this.context = context;
    gateway = context.gateway;
  }

  public List<ShapeRules.Binding> listBindings(Deadline deadline) {
    return gateway.getShapeRules().fetchRules(deadline).bindings();
  }

  /** Returns whether the shapes graph at {@code snapshot} differs from its bound copy. */
  public boolean isModified(ShapeRules.Binding binding, Snapshot snapshot, Deadline deadline) {
    try {
      // An earlier release may have formatted the copy differently.
      return !readTurtle(binding.shapesIri(), snapshot, deadline)
          .equals(ShapeTurtle.formatTriples(ShapeTurtle.parseTriples(binding.shapesTurtle())));
    } catch (StoreException failure) {
      if (failure.getCode() != StoreException.Code.LIMIT_EXCEEDED) {
        throw failure;
      }
      return true;
    }
  }

  /**
   * Copies the graph {@code shapesIri}, or throws {@code INVALID_INPUT} if it has no usable shapes.
   */
  public ShapeRules.Binding createBinding(
      String shapesIri,
      GraphScope dataGraphs,
      GraphScope referenceGraphs,
      Snapshot snapshot,
      Deadline deadline) {
    if (!referenceGraphs.hasOnlyListedGraphs()
        || referenceGraphs.iris().size() > REFERENCE_GRAPH_LIMIT) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "expected at most %d reference graphs, each an IRI or default"
              .formatted(REFERENCE_GRAPH_LIMIT));
    }
    if (!referenceGraphs.isEmpty()
        && gateway.getTransport().getClusterVersion().getActiveVersion() < 6) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "reference graphs need cluster version 6; finalize the upgrade first");
    }
    ShapeRules.Binding binding =
        new ShapeRules.Binding(
            shapesIri,
            dataGraphs,
            readTurtle(shapesIri, snapshot, deadline),
            referenceGraphs.isEmpty() ? null : referenceGraphs);
    checkSize(List.of(binding));
    if (getWellFormedModel(binding, deadline).targetsByShape.isEmpty()) {
      throw ShapeSyntax.createRefusal("the graph <" + shapesIri + "> has no shape with a target");
    }
    return binding;
  }

  /**
   * Adds {@code binding}, or replaces the one of its shapes graph. Unless {@code skipsValidation},
   * it throws {@code SHAPE_VIOLATION} if the data would not conform at the moment of the change.
   */
  public void bindShapes(ShapeRules.Binding binding, boolean skipsValidation, Deadline deadline) {
    Consumer<Map<String, ShapeRules.Binding>> change =
        bindingsByIri -> {
          bindingsByIri.put(binding.shapesIri(), binding);
          checkSize(List.copyOf(bindingsByIri.values()));
        };
    if (skipsValidation) {
      gateway.getShapeRules().changeBindings(change, deadline);
      return;
    }
    try (LongValidation validation =
        new LongValidation(context, List.of(binding), null, GraphScope.ALL, deadline)) {
      long position =
          validation.validateThrough(
              Futures.await(
                  gateway.requestTimestamp(SnapshotService.NO_TICKET, deadline.getRemaining())));
      gateway
          .getShapeRules()
          .changeBindings(
              change,
              validation.listDependencies(),
              position,
              validation::validateThrough,
              deadline);
    }
  }

  public void unbindShapes(String shapesIri, Deadline deadline) {
    gateway
        .getShapeRules()
        .changeBindings(bindingsByIri -> bindingsByIri.remove(shapesIri), deadline);
  }

  /**
   * Validates the data graphs of {@code bindings}, until it has found {@code resultLimit} results.
   */
  public ShapeReport validateSnapshot(
      List<ShapeRules.Binding> bindings, Snapshot snapshot, int resultLimit, Deadline deadline) {
    ShapeReport report = ShapeReport.createWithWarnings(resultLimit, deadline.getMemory());
    new ParallelScan(
            context,
            Maps.toMap(bindings, binding -> getWellFormedModel(binding, deadline)),
            new ClusterData(gateway, snapshot.getTimestamp(), true, deadline),
            null,
            report,
            snapshot::renewPin)
        .validateSnapshot();
    return report;
  }

  private ShapeModel getWellFormedModel(ShapeRules.Binding binding, Deadline deadline) {
    ShapeModel model = context.getModel(binding, deadline);
    model.checkWellFormed();
    return model;
  }

  private static void checkSize(List<ShapeRules.Binding> bindings) {
    int byteCount = Codecs.of(ShapeRules.class).encode(new ShapeRules(0, bindings)).length;
    if (byteCount > BINDING_BYTE_LIMIT) {
      throw new StoreException(
          StoreException.Code.LIMIT_EXCEEDED,
          "the shapes would take %d bytes, and the limit is %d"
              .formatted(byteCount, BINDING_BYTE_LIMIT));
    }
  }

  private String readTurtle(String graphIri, Snapshot snapshot, Deadline deadline) {
    ClusterData data = new ClusterData(gateway, snapshot.getTimestamp(), true, deadline);
    long[] graphIds =
        Futures.await(
            gateway
                .getTermResolver()
                .findIds(
                    TermBatch.fromNodes(List.of(NodeFactory.createURI(graphIri))),
                    data.timestamp()),
            deadline);
    try (MemoryAccount memory =
        deadline.getMemory().openChild("a shapes graph", SHAPES_MEMORY_LIMIT)) {
      List<Key> quads =
          data
              .readAllPages(
                  new QuadPages.Stored(),
                  graphIds,
                  List.of(ClusterData.createSpan(Keyspace.GSPO, graphIds)),
                  memory)
              .stream()
              .flatMap(page -> DataSource.listQuads(page.adds()).stream())
              .sorted()
              .toList();
      Map<Long, Node> nodesById = new HashMap<>();
      data.readTerms(
          quads.stream().flatMapToLong(quad -> Arrays.stream(quad.toArray())).distinct().toArray(),
          memory,
          nodesById::put);
      // The same quads give the same text, because they are sorted and blank nodes are numbered.
      return ShapeTurtle.formatTriples(
          quads.stream()
              .map(quad ->
                  Triple.create(
                      nodesById.get(quad.first()),
                      nodesById.get(quad.second()),
                      nodesById.get(quad.third())))
              .toList());
    }
  }
}
