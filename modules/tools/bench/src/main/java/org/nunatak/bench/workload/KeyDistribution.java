package org.nunatak.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * How the constants of requests are drawn.
 *
 * @param zipfExponent rank r has a probability proportional to r to the {@code -zipfExponent}
 * @param uniformShare the fraction of a random shape's constants that is uniform instead
 * @param hubShare the fraction of a random shape's constants that is drawn by in-degree instead
 */
public record KeyDistribution(double zipfExponent, double uniformShare, double hubShare) {
  public KeyDistribution {
    checkArgument(
        zipfExponent >= 0 && zipfExponent < 1,
        "the Zipf exponent %s is outside [0, 1)",
        zipfExponent);
    checkArgument(
        uniformShare >= 0 && uniformShare <= 1,
        "the uniform share %s is outside [0, 1]",
        uniformShare);
    checkArgument(hubShare >= 0 && hubShare <= 1, "the hub share %s is outside [0, 1]", hubShare);
  }

  public static KeyDistribution createZipf(double exponent) {
    return new KeyDistribution(exponent, 0, 0);
  }
}
