package org.nunatak.bench.workload;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Link;
import org.nunatak.bench.graph.Permutation;

/** Draws entities of the base release. Their popularity is independent of their degree. */
public final class EntitySampler {
  private record Distribution(long count, double totalMass, Permutation rankEntities) {}

  private final LifeScienceGraph graph;
  private final KeyDistribution keys;
  private final double complementExponent;
  private final Map<Kind, Distribution> distributions = new EnumMap<>(Kind.class);

  public EntitySampler(LifeScienceGraph graph, KeyDistribution keys) {
    this.graph = graph;
    this.keys = keys;
    complementExponent = 1 - keys.zipfExponent();
    for (Kind kind : Kind.values()) {
      long count = graph.getBaseCount(kind);
      double totalMass = Math.pow(count + 1.0, complementExponent) - 1;
      distributions.put(
          kind, new Distribution(count, totalMass, new Permutation(kind.ordinal(), count)));
    }
  }

  /** Draws an entity with Zipf-distributed popularity. */
  public long sampleEntity(Kind kind, RandomGenerator random) {
    Distribution distribution = requireNonNull(distributions.get(kind));
    // Inverts the cumulative distribution of the continuous power law on [1, count + 1).
    long rank =
        (long) Math.pow(1 + random.nextDouble() * distribution.totalMass(), 1 / complementExponent)
            - 1;
    return distribution.rankEntities().apply(Math.min(rank, distribution.count() - 1));
  }

  long sampleUniformOrZipf(Kind kind, RandomGenerator random) {
    return random.nextDouble() < keys.uniformShare()
        ? random.nextLong(graph.getBaseCount(kind))
        : sampleEntity(kind, random);
  }

  /** Decides whether the next key is drawn by {@link #sampleByInDegree}. */
  boolean drawsHub(RandomGenerator random) {
    return random.nextDouble() < keys.hubShare();
  }

  /** Draws a target of {@code link} with a probability proportional to its in-degree. */
  long sampleByInDegree(Link link, RandomGenerator random) {
    return graph.getTarget(link, random.nextLong(graph.getBaseCount(link.source())));
  }
}
