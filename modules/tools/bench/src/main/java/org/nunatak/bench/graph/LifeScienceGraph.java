package org.nunatak.bench.graph;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A synthetic graph: a base release and nightly deltas. It is immutable and stores no triple. Every
 * value and edge is a function of the seed and an entity number.
 */
public final class LifeScienceGraph {
  private final long seed;
  private final Profile profile;
  private final ImmutableList<Release> releases;

  /** Creates a graph with only its base release. */
  public LifeScienceGraph(long seed, long tripleCount, Profile profile) {
    this(seed, profile, ImmutableList.of(new Release(seed, 0, tripleCount, null)));
  }

  private LifeScienceGraph(long seed, Profile profile, ImmutableList<Release> releases) {
    this.seed = seed;
    this.profile = profile;
    this.releases = releases;
  }

  /** Returns this graph plus the delta of {@code night}, which must be later than all others. */
  public LifeScienceGraph addDelta(int night, long tripleCount) {
    int lastNight = getLastRelease().getNight();
    checkArgument(night > lastNight, "night=%s must be greater than %s", night, lastNight);
    Release delta = new Release(seed, night, tripleCount, getBaseRelease());
    return new LifeScienceGraph(
        seed, profile, ImmutableList.<Release>builder().addAll(releases).add(delta).build());
  }

  /** Returns the size of a nightly delta: 5% of the base release. */
  public long getDefaultDeltaTripleCount() {
    return Math.max(Release.MIN_TRIPLE_COUNT, getBaseRelease().getTripleCount() / 20);
  }

  public long getSeed() {
    return seed;
  }

  public Profile getProfile() {
    return profile;
  }

  /** Returns a word that is equal for equal graphs, and differs otherwise. */
  public String formatIdentity() {
    return releases.stream()
        .map(release -> release.getNight() + ":" + release.getTripleCount())
        .collect(Collectors.joining(",", profile + "," + seed + ",", ""));
  }

  public Release getBaseRelease() {
    return releases.getFirst();
  }

  public Release getLastRelease() {
    return releases.getLast();
  }

  /** Returns the number of entities in the base release, which are numbered from 0. */
  public long getBaseCount(Kind kind) {
    return getBaseRelease().getEntities(kind).count();
  }

  /** Returns the entities of all releases. */
  public LongStream streamEntities(Kind kind) {
    return releases.stream()
        .map(release -> release.getEntities(kind).stream())
        .reduce(LongStream::concat)
        .orElseThrow();
  }

  public String getIri(Kind kind, long entity) {
    return Identifiers.formatIri(kind, entity, profile);
  }

  public long[] getTargets(Link link, long source) {
    return getEdges(link, source).getTargets(source);
  }

  /** Returns the target in the first slot of {@code source}, which a link with no edge also has. */
  public long getTarget(Link link, long source) {
    return getEdges(link, source).getTarget(source, 0);
  }

  public long[] getSources(Link link, long target) {
    LongArrayList sources = new LongArrayList();
    for (Release release : releases) {
      EdgeSet edges = release.findEdges(link);
      if (edges != null) {
        edges.addSources(target, sources);
      }
    }
    return sources.toLongArray();
  }

  /** Estimates the length of {@link #getSources} without enumerating the sources. */
  public long estimateSourceCount(Link link, long target) {
    long bound = 0;
    for (Release release : releases) {
      EdgeSet edges = release.findEdges(link);
      bound += edges == null ? 0 : edges.getSourceCountBound(target);
    }
    return bound * (2L * link.minDegree() + link.maxDegree()) / (3L * link.maxDegree());
  }

  long hashValue(Kind kind, String predicate, long entity) {
    return Hashing.mix(Hashing.mix(seed + kind.ordinal(), predicate.hashCode()), entity);
  }

  private EdgeSet getEdges(Link link, long source) {
    long night = source / Release.ENTITY_STRIDE;
    for (int index = 0; index < releases.size(); index++) {
      if (releases.get(index).getNight() == night) {
        return requireNonNull(releases.get(index).findEdges(link));
      }
    }
    throw new IllegalArgumentException("source=" + source + " belongs to no release");
  }
}
