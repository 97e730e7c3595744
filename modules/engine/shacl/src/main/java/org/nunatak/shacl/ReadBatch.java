package org.nunatak.shacl;

import com.google.common.base.Preconditions;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.graph.impl.GraphBase;
import org.apache.jena.util.iterator.ExtendedIterator;
import org.apache.jena.util.iterator.WrappedIterator;
import org.apache.jena.vocabulary.RDF;
import org.apache.jena.vocabulary.RDFS;
import org.jspecify.annotations.Nullable;
import org.nunatak.protocol.PatternSet;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;

/**
 * Turns the single lookups of many evaluations into few rounds of reads. A lookup of data that has
 * not been fetched counts as a miss and returns a part of its matches. The caller discards each
 * evaluation that had a miss, calls {@link #fetchMisses}, and repeats it. Not thread-safe.
 */
final class ReadBatch {
  private static final int BYTES_PER_PATTERN = 256;

  private final ShapeModel model;
  private final DataSource source;
  private final ListMultimap<Key, Key> addsByPattern;
  private final PatternSet readSet;
  private final MemoryAccount memory;
  private final Map<Key, Set<Key>> quadsByPattern = new HashMap<>();
  private final Long2ObjectMap<Node> nodesById = new Long2ObjectOpenHashMap<>();
  private final Map<Node, Long> idsByNode = new HashMap<>();
  private final Set<Key> missedPatterns = new HashSet<>();

  /** The missed patterns whose matches are needed as terms. */
  private final Set<Key> decodedPatterns = new HashSet<>();

  private final LongSet missedIds = new LongOpenHashSet();
  private long missCount;
  private boolean hasPrefetchedHierarchy;

  /**
   * Creates a batch that adds the patterns of its lookups to {@code readSet}.
   *
   * @param addsByPattern the matches that a miss returns, so that the next round can already fetch
   *     what depends on them
   */
  ReadBatch(
      ShapeModel model,
      DataSource source,
      ListMultimap<Key, Key> addsByPattern,
      PatternSet readSet,
      MemoryAccount memory) {
    this.model = model;
    this.source = source;
    this.addsByPattern = addsByPattern;
    this.readSet = readSet;
    this.memory = memory;
  }

  long getMissCount() {
    return missCount;
  }

  Collection<Key> findQuads(Key pattern) {
    readSet.addPattern(pattern.toArray(), 0);
    Set<Key> quads = quadsByPattern.get(pattern);
    if (quads != null) {
      return quads;
    }
    missCount++;
    if (missedPatterns.add(pattern)
        && pattern.second() == model.getId(RDFS.Nodes.subClassOf)
        && pattern.first() != PatternSet.WILDCARD) {
      model.addHierarchyPattern(pattern);
    }
    if (!hasPrefetchedHierarchy && pattern.second() == model.getId(RDF.Nodes.type)) {
      hasPrefetchedHierarchy = true;
      model.listHierarchyPatterns().stream()
          .filter(other -> other.fourth() == pattern.fourth())
          .forEach(missedPatterns::add);
    }
    return addsByPattern.get(pattern);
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

  /** Returns the graph {@code graphId} as Jena reads it. */
  Graph createGraph(long graphId) {
    return new GraphBase() {
      @Override
      protected ExtendedIterator<Triple> graphBaseFind(Triple pattern) {
        return WrappedIterator.create(findTriples(pattern, graphId).iterator());
      }
    };
  }

  private List<Triple> findTriples(Triple triple, long graphId) {
    boolean hasSubject = triple.getSubject().isConcrete();
    Key pattern =
        new Key(
            getId(triple.getSubject()),
            getId(triple.getPredicate()),
            hasSubject ? PatternSet.WILDCARD : getId(triple.getObject()),
            graphId);
    Preconditions.checkArgument(
        hasSubject || (triple.getPredicate().isConcrete() && triple.getObject().isConcrete()),
        "unexpected scan of %s",
        triple);
    if (!quadsByPattern.containsKey(pattern)) {
      decodedPatterns.add(pattern);
    }
    List<Triple> triples = new ArrayList<>();
    for (Key quad : findQuads(pattern)) {
      Triple match = findTriple(quad);
      if (match != null
          && (!triple.getObject().isConcrete() || triple.getObject().equals(match.getObject()))) {
        triples.add(match);
      }
    }
    return triples;
  }

  private @Nullable Triple findTriple(Key quad) {
    Node subject = findNode(quad.first());
    Node predicate = findNode(quad.second());
    Node object = findNode(quad.third());
    return subject == null || predicate == null || object == null
        ? null
        : Triple.create(subject, predicate, object);
  }

  private long getId(Node node) {
    Long id = idsByNode.get(node);
    return id != null ? id : model.getId(node);
  }

  void addTerm(long id, Node node) {
    nodesById.put(id, node);
    idsByNode.put(node, id);
  }

  /** Reads the missed statements in one round, and then all missed terms in another. */
  void fetchMisses() {
    memory.reserveBytes((long) missedPatterns.size() * BYTES_PER_PATTERN);
    Map<Key, Set<Key>> fetched = new HashMap<>();
    missedPatterns.forEach(pattern -> fetched.put(pattern, new HashSet<>()));
    source.readMatches(fetched, memory);
    quadsByPattern.putAll(fetched);
    decodedPatterns.forEach(pattern -> findQuads(pattern).forEach(this::findTriple));
    source.readTerms(missedIds.toLongArray(), memory, this::addTerm);
    missedPatterns.clear();
    decodedPatterns.clear();
    missedIds.clear();
  }
}
