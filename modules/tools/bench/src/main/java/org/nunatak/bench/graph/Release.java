package org.nunatak.bench.graph;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entities and edges of the base graph (night 0) or of one nightly delta. */
public final class Release {
  /** Entities of night N are numbered from N times this value. */
  static final long ENTITY_STRIDE = 4_000_000_000L;

  static final long MIN_TRIPLE_COUNT = 1_000;
  private static final long MAX_TRIPLE_COUNT = 50_000_000_000L;
  private static final long MIN_ENTITY_COUNT = 4;

  private final int night;
  private final long tripleCount;
  private final EnumMap<Kind, EntityRange> entities = new EnumMap<>(Kind.class);
  private final IdentityHashMap<Link, EdgeSet> edges = new IdentityHashMap<>();

  /** Creates the base release if {@code base} is null, and otherwise a delta to it. */
  Release(long seed, int night, long tripleCount, @Nullable Release base) {
    checkArgument(
        tripleCount >= MIN_TRIPLE_COUNT && tripleCount <= MAX_TRIPLE_COUNT,
        "the triple count %s is outside [%s, %s]",
        tripleCount,
        MIN_TRIPLE_COUNT,
        MAX_TRIPLE_COUNT);
    this.night = night;
    this.tripleCount = tripleCount;
    List<Kind> kinds = Stream.of(Kind.values()).filter(kind -> base == null || kind.grows).toList();
    double scale =
        tripleCount
            / kinds.stream()
                .mapToDouble(kind -> kind.weight * Schema.getMeanTripleCount(kind))
                .sum();
    for (Kind kind : Kind.values()) {
      long count =
          kinds.contains(kind) ? Math.max(MIN_ENTITY_COUNT, Math.round(scale * kind.weight)) : 0;
      entities.put(kind, new EntityRange(night * ENTITY_STRIDE, count));
    }
    for (Link link : Schema.getProperties(Link.class)) {
      if (kinds.contains(link.source())) {
        Release targetRelease = base == null || link.isWithinRelease() ? this : base;
        long linkSeed = Hashing.mix(Hashing.mix(seed, night), link.predicate().hashCode());
        edges.put(
            link,
            new EdgeSet(
                link,
                linkSeed,
                getEntities(link.source()),
                targetRelease.getEntities(link.target())));
      }
    }
  }

  public int getNight() {
    return night;
  }

  /** Returns the requested size, which the number of triples approximates. */
  public long getTripleCount() {
    return tripleCount;
  }

  EntityRange getEntities(Kind kind) {
    return requireNonNull(entities.get(kind));
  }

  /** Returns null if this release has no sources of {@code link}. */
  @Nullable EdgeSet findEdges(Link link) {
    return edges.get(link);
  }
}
