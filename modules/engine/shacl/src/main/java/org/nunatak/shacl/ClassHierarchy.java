package org.nunatak.shacl;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.vocabulary.RDFS;
import org.nunatak.runtime.memory.MemoryAccount;
import org.nunatak.storage.key.Key;

/**
 * The superclasses, in one graph, of the classes that a validation has met. It reads each class
 * once, and never reads subclasses. Not thread-safe.
 */
final class ClassHierarchy implements ReadBatch.Traversal {
  private static final int BYTES_PER_LINK = 256;
  private static final int BYTES_PER_CLASS = 64;

  private final long graphId;
  private final MemoryAccount memory;
  private final Set<Long> knownClassIds = new HashSet<>();
  private final Deque<Long> frontier = new ArrayDeque<>();
  private final List<Long> missedClassIds = new ArrayList<>();
  private final SetMultimap<Long, Long> directSubclassIds = HashMultimap.create();

  /** The known direct and indirect subclasses of each class that a shape names, and itself. */
  private final Map<Long, Set<Long>> subclassIdsByRoot = new HashMap<>();

  ClassHierarchy(long graphId, MemoryAccount memory) {
    this.graphId = graphId;
    this.memory = memory;
  }

  /** Returns whether {@code classId} is {@code rootId} or below it. It may count as a miss. */
  boolean isSubclass(long classId, long rootId, ReadBatch batch) {
    Set<Long> subclassIds = subclassIdsByRoot.get(rootId);
    if (subclassIds == null) {
      subclassIds = new HashSet<>();
      subclassIdsByRoot.put(rootId, subclassIds);
      addSubclasses(rootId, subclassIds);
    }
    if (!subclassIds.contains(classId)) {
      addClass(classId);
      readFrontier(batch);
    }
    if (subclassIds.contains(classId)) {
      return true;
    }
    if (!missedClassIds.isEmpty()) {
      batch.recordMiss();
    }
    return false;
  }

  @Override
  public boolean advanceFrontier(ReadBatch batch) {
    frontier.addAll(missedClassIds);
    missedClassIds.clear();
    readFrontier(batch);
    return missedClassIds.isEmpty();
  }

  private void readFrontier(ReadBatch batch) {
    while (!frontier.isEmpty()) {
      long classId = frontier.remove();
      long missCount = batch.getMissCount();
      for (Key quad : batch.findQuads(classId, RDFS.Nodes.subClassOf, false, graphId)) {
        addLink(classId, quad.third());
      }
      if (batch.getMissCount() != missCount) {
        missedClassIds.add(classId);
        batch.addTraversal(this);
      }
    }
  }

  private void addClass(long classId) {
    if (knownClassIds.add(classId)) {
      memory.reserveBytes(BYTES_PER_CLASS);
      frontier.add(classId);
    }
  }

  private void addLink(long classId, long superclassId) {
    if (directSubclassIds.put(superclassId, classId)) {
      memory.reserveBytes(BYTES_PER_LINK);
      addClass(superclassId);
      for (Set<Long> subclassIds : subclassIdsByRoot.values()) {
        if (subclassIds.contains(superclassId)) {
          addSubclasses(classId, subclassIds);
        }
      }
    }
  }

  private void addSubclasses(long classId, Set<Long> subclassIds) {
    Deque<Long> pendingIds = new ArrayDeque<>(List.of(classId));
    while (!pendingIds.isEmpty()) {
      Long id = pendingIds.remove();
      if (subclassIds.add(id)) {
        memory.reserveBytes(BYTES_PER_CLASS);
        pendingIds.addAll(directSubclassIds.get(id));
      }
    }
  }
}
