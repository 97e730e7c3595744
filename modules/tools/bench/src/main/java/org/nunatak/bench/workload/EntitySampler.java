package org.nunatak.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.nunatak.bench.graph.Kind;
import org.nunatak.bench.graph.LifeScienceGraph;
import org.nunatak.bench.graph.Permutation;

/** Draws entities of the base release with Zipf-distributed popularity, independent of degree. */
public final class EntitySampler {
  private record Distribution(long count, double totalMass, Permutation rankEntities) {}

  private final double complementExponent;
  private final Map<Kind, Distribution> distributions = new EnumMap<>(Kind.class);

  /**
   * Creates a sampler in which rank r has a probability proportional to r to the {@code -exponent}.
   */
  public EntitySampler(LifeScienceGraph graph, double exponent) {
    checkArgument(
        exponent >= 0 && exponent < 1, "the Zipf exponent %s is outside [0, 1)", exponent);
    complementExponent = 1 - exponent;
    for (Kind kind : Kind.values()) {
      long count = graph.getBaseCount(kind);
      double totalMass = Math.pow(count + 1.0, complementExponent) - 1;
      distributions.put(
          kind, new Distribution(count, totalMass, new Permutation(kind.ordinal(), count)));
    }
  }

  public long sampleEntity(Kind kind, RandomGenerator random) {
    Distribution distribution = requireNonNull(distributions.get(kind));
    // Inverts the cumulative distribution of the continuous power law on [1, count + 1).
    long rank =
        (long) Math.pow(1 + random.nextDouble() * distribution.totalMass(), 1 / complementExponent)
            - 1;
    return distribution.rankEntities().apply(Math.min(rank, distribution.count() - 1));
  }
}
