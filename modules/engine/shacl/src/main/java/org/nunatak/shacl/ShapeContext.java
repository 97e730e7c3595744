package org.nunatak.shacl;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;
import org.nunatak.gateway.Gateway;
import org.nunatak.gateway.dictionary.RequestDictionary;
import org.nunatak.protocol.GraphScope;
import org.nunatak.protocol.ShapeRules;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.AccountedCache;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.runtime.memory.NodeMemory;
import org.nunatak.storage.key.IndexOrder;

/** What all validations on one node share. Thread-safe. */
final class ShapeContext {
  private static final int MODEL_BYTES_PER_CHARACTER = 32;
  private static final int GRAPH_NAME_CACHE_BYTES = 1 << 20;

  final Gateway gateway;
  private final AccountedCache<ShapeRules.Binding, ShapeModel> modelsByBinding;
  private final AccountedCache<Long, Node> graphNamesById;

  ShapeContext(Gateway gateway) {
    this.gateway = gateway;
    NodeMemory memory = gateway.getMemory();
    modelsByBinding =
        new AccountedCache<>(
            memory,
            "SHACL shapes",
            memory.getHeapBytes() / 8,
            (binding, _) -> (long) binding.shapesTurtle().length() * MODEL_BYTES_PER_CHARACTER);
    graphNamesById =
        new AccountedCache<>(
            memory,
            "SHACL graph names",
            GRAPH_NAME_CACHE_BYTES,
            (_, name) -> 2L * name.toString().length());
  }

  /** Returns this node's rules. The leader notices if they are outdated. */
  ShapeRules getLocalRules() {
    return gateway.getClusterState().getMetadata().getShapeRules();
  }

  /** Blocks. Throws {@code INVALID_INPUT} for shapes that are not supported. */
  ShapeModel getModel(ShapeRules.Binding binding, Deadline deadline) {
    return modelsByBinding.getValue(
        binding,
        () ->
            new ShapeModel(
                ShapeTurtle.parseTriples(binding.shapesTurtle()),
                binding.dataGraphs(),
                binding.getReferenceGraphs(),
                new RequestDictionary(gateway.getTermResolver(), deadline)::internTerms));
  }

  @Nullable Node findCachedGraphName(long graphId) {
    return graphNamesById.findValue(graphId);
  }

  /** Returns the names of {@code graphIds}, without one for the default graph. Blocks. */
  Map<Long, Node> readGraphNames(LongStream graphIds, ClusterData data) {
    Map<Long, Node> namesById = new HashMap<>();
    LongArrayList missingIds = new LongArrayList();
    graphIds
        .filter(id -> id > IndexOrder.DEFAULT_GRAPH)
        .distinct()
        .forEach(id -> {
          Node name = findCachedGraphName(id);
          if (name == null) {
            missingIds.add(id);
          } else {
            namesById.put(id, name);
          }
        });
    try (MemoryAccount memory = data.deadline().getMemory().openChild("graph names")) {
      data.readTerms(
          missingIds.toLongArray(),
          memory,
          (id, name) -> {
            namesById.put(id, name);
            graphNamesById.putValue(id, name);
          });
    }
    return namesById;
  }

  /** A null {@code graphName} is the default graph. */
  static boolean isBound(ShapeRules.Binding binding, @Nullable Node graphName) {
    return includesGraph(binding.dataGraphs(), graphName);
  }

  /** Returns whether a change of the graph can violate {@code binding}. */
  static boolean isRead(ShapeRules.Binding binding, @Nullable Node graphName) {
    return isBound(binding, graphName) || includesGraph(binding.getReferenceGraphs(), graphName);
  }

  static boolean includesGraph(GraphScope scope, @Nullable Node graphName) {
    return graphName == null
        ? scope.includesDefaultGraph()
        : graphName.isURI() ? scope.includesGraph(graphName.getURI()) : scope.includesAll();
  }
}
