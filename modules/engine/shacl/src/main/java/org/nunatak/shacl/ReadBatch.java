package org.nunatak.shacl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.jena.graph.Node;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.Deadline;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;

/**
 * Turns the single lookups of many evaluations into few rounds of reads. A lookup of data that has
 * not been fetched counts as a miss and returns a part of its matches. The caller discards each
 * evaluation that had a miss, calls {@link #fetchMisses}, and repeats it. Not thread-safe.
 */
final class ReadBatch {
  private static final int BYTES_PER_PATTERN = 384;

  /** Bounds the spans and messages of one read, which no account covers. */
  private static final int READ_PATTERN_LIMIT = 4096;

  /** A search that follows links of any depth, and continues where its last round ended. */
  interface Traversal {
    /** Follows the fetched links, and returns whether it had no miss. */
    boolean advanceFrontier(ReadBatch batch);
  }

  private final ShapeModel model;
  private final DataSource source;
  private final @Nullable SampleSource samples;
  private final ListMultimap<Key, Key> addsByPattern;
  private final PatternSet readSet;
  private final MemoryAccount memory;
  private final Deadline deadline;
  private final Map<Key, Set<Key>> quadsByPattern = new HashMap<>();
  private final Map<Key, SampleSource.Sample> samplesByPattern = new HashMap<>();
  private final Long2ObjectMap<Node> nodesById = new Long2ObjectOpenHashMap<>();
  private Set<Key> missedPatterns = new HashSet<>();
  private final Set<Traversal> incompleteTraversals = new LinkedHashSet<>();
  private final LongSet missedIds = new LongOpenHashSet();
  private long missCount;
  private int roundCount;
  private boolean hasPrefetchedHierarchy;

  /**
   * Creates a batch that adds the patterns of its lookups to {@code readSet}.
   *
   * @param samples if present, the first read of each pattern is a sample of it
   * @param addsByPattern the matches that a miss returns, so that the next round can already fetch
   *     what depends on them
   */
  ReadBatch(
      ShapeModel model,
      DataSource source,
      @Nullable SampleSource samples,
      ListMultimap<Key, Key> addsByPattern,
      PatternSet readSet,
      MemoryAccount memory,
      Deadline deadline) {
    this.model = model;
    this.source = source;
    this.samples = samples;
    this.addsByPattern = addsByPattern;
    this.readSet = readSet;
    this.memory = memory;
    this.deadline = deadline;
  }

  long getMissCount() {
    return missCount;
  }

  int getRoundCount() {
    return roundCount;
  }

  /** Counts the use of a result that an earlier miss has left incomplete. */
  void recordMiss() {
    missCount++;
  }

  /** Makes {@link #fetchMisses} complete {@code traversal}, which has had a miss. */
  void addTraversal(Traversal traversal) {
    incompleteTraversals.add(traversal);
  }

  /**
   * Returns the pattern of the statements of {@code predicate}, or of any, from a node or to it.
   */
  static Key createPattern(
      ShapeModel model, long nodeId, Node predicate, boolean isInverse, long graphId) {
    return isInverse
        ? new Key(PatternSet.WILDCARD, model.getId(predicate), nodeId, graphId)
        : new Key(nodeId, model.getId(predicate), PatternSet.WILDCARD, graphId);
  }

  /** Returns the statements of {@code predicate}, or of any, from {@code nodeId} or to it. */
  Collection<Key> findQuads(long nodeId, Node predicate, boolean isInverse, long graphId) {
    return findQuads(createPattern(model, nodeId, predicate, isInverse, graphId));
  }

  /** Includes the matches in the reference graphs, as quads of the pattern's graph. */
  Collection<Key> findQuads(Key pattern) {
    Collection<Key> ownQuads = findOwnQuads(pattern);
    if (model.references.isEmpty() || pattern.fourth() == ReferenceGraphs.ANY_GRAPH) {
      return ownQuads;
    }
    Set<Key> quads = new HashSet<>(ownQuads);
    for (long graphId : model.references.graphIds()) {
      findOwnQuads(ReferenceGraphs.replaceGraph(pattern, graphId))
          .forEach(quad -> quads.add(ReferenceGraphs.replaceGraph(quad, pattern.fourth())));
    }
    return quads;
  }

  /** Like {@link #findQuads}, without the reference graphs. */
  Collection<Key> findOwnQuads(Key pattern) {
    deadline.checkActive();
    readSet.addPattern(pattern.toArray(), 0);
    Set<Key> quads = quadsByPattern.get(pattern);
    if (quads != null) {
      return quads;
    }
    requestPattern(pattern);
    return addsByPattern.get(pattern);
  }

  /**
   * Returns the sample of {@code pattern}, or null after a miss. It is not part of the read set, so
   * the caller must pass the quads on which it relies to {@link #recordWitness}.
   */
  SampleSource.@Nullable Sample findSample(Key pattern) {
    SampleSource.Sample sample = samplesByPattern.get(pattern);
    if (sample == null) {
      requestPattern(pattern);
    }
    return sample;
  }

  /** Returns what {@link #findQuads} does after a miss. */
  Collection<Key> getPredictedQuads(Key pattern) {
    return addsByPattern.get(pattern);
  }

  /** Adds one present statement to the read set. */
  void recordWitness(Key quad) {
    readSet.addPattern(quad.toArray(), 0);
  }

  /**
   * Returns whether {@code pattern} has a match in its own graph. With samples, that depends on
   * only one.
   */
  boolean hasQuads(Key pattern) {
    if (samples != null) {
      if (!addsByPattern.get(pattern).isEmpty()) {
        return true;
      }
      SampleSource.Sample sample = findSample(pattern);
      if (sample == null || !sample.addedQuads().isEmpty()) {
        return sample != null;
      }
      if (!sample.keptQuads().isEmpty()) {
        recordWitness(sample.keptQuads().iterator().next());
        return true;
      }
    }
    return !findOwnQuads(pattern).isEmpty();
  }

  private void requestPattern(Key pattern) {
    missCount++;
    if (missedPatterns.add(pattern)) {
      memory.reserveBytes(BYTES_PER_PATTERN);
      if (pattern.second() == model.getId(RDFS.Nodes.subClassOf)
          && pattern.third() == PatternSet.WILDCARD) {
        model.addHierarchyPattern(pattern);
      }
    }
    if (!hasPrefetchedHierarchy && pattern.second() == model.getId(RDF.Nodes.type)) {
      hasPrefetchedHierarchy = true;
      model.listHierarchyPatterns().stream()
          .filter(other ->
              (other.fourth() == pattern.fourth() || model.references.includesGraph(other.fourth()))
                  && !quadsByPattern.containsKey(other))
          .forEach(missedPatterns::add);
    }
  }

  @Nullable Node findNode(long id) {
    Node node = nodesById.get(id);
    if (node == null) {
      node = model.findConstant(id);
    }
    if (node == null) {
      missCount++;
      missedIds.add(id);
    }
    return node;
  }

  void addTerm(long id, Node node) {
    nodesById.put(id, node);
  }

  /**
   * Reads the missed statements and terms, and completes the traversals. So the number of
   * evaluations depends on the depth of the shapes, and not on that of the data.
   */
  void fetchMisses() {
    roundCount++;
    while (!missedPatterns.isEmpty()) {
      Set<Key> patterns = missedPatterns;
      // Clearing a set that was once large would take that long in each round.
      missedPatterns = new HashSet<>();
      Map<Boolean, List<Key>> patternsByNeedsSample =
          patterns.stream()
              .collect(
                  Collectors.partitioningBy(
                      pattern -> samples != null && !samplesByPattern.containsKey(pattern)));
      Lists.partition(requireNonNull(patternsByNeedsSample.get(true)), READ_PATTERN_LIMIT)
          .forEach(this::readSamples);
      Lists.partition(requireNonNull(patternsByNeedsSample.get(false)), READ_PATTERN_LIMIT)
          .forEach(this::readMatches);
      incompleteTraversals.removeIf(traversal -> traversal.advanceFrontier(this));
    }
    if (!missedIds.isEmpty()) {
      source.readTerms(missedIds.toLongArray(), memory, this::addTerm);
      missedIds.clear();
    }
  }

  private void readSamples(List<Key> patterns) {
    memory.reserveBytes((long) patterns.size() * BYTES_PER_PATTERN);
    requireNonNull(samples)
        .readSamples(patterns, memory)
        .forEach((pattern, sample) -> {
          samplesByPattern.put(pattern, sample);
          if (sample.isComplete()) {
            Set<Key> quads = sample.keptQuads();
            if (!sample.addedQuads().isEmpty()) {
              quads = new HashSet<>(quads);
              quads.addAll(sample.addedQuads());
            }
            quadsByPattern.put(pattern, quads);
          }
        });
  }

  private void readMatches(List<Key> patterns) {
    Map<Key, Set<Key>> fetched = new HashMap<>();
    patterns.forEach(pattern -> fetched.put(pattern, new HashSet<>()));
    source.readMatches(fetched, memory);
    quadsByPattern.putAll(fetched);
  }
}
