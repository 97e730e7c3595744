package org.nunatak.bench.graph;

import static com.google.common.base.Preconditions.checkArgument;

/** Part {@code index} (from 0) of {@code count} disjoint parts. */
public record Shard(int index, int count) {
  public static final Shard WHOLE = new Shard(0, 1);

  public Shard {
    checkArgument(index >= 0 && index < count, "shard %s/%s must satisfy 0 <= I < N", index, count);
  }

  /** Parses the form {@code I/N}. */
  public static Shard parse(String text) {
    checkArgument(text.matches("\\d{1,9}/\\d{1,9}"), "shard '%s' must have the form I/N", text);
    int separator = text.indexOf('/');
    return new Shard(
        Integer.parseInt(text.substring(0, separator)),
        Integer.parseInt(text.substring(separator + 1)));
  }

  /** Returns part {@code partIndex} of this shard, cut into {@code partCount} parts. */
  public Shard subdivide(int partIndex, int partCount) {
    return new Shard(index * partCount + partIndex, Math.multiplyExact(count, partCount));
  }
}
