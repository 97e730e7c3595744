package org.nunatak.load.write;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Keyspace;

/** A bounded, weighted sample of the keys of each index order. Thread-safe. */
public final class KeySampler {
  private static final int MAX_SAMPLE_COUNT = 8192;

  private final Map<Keyspace, List<KeySample>> samplesByKeyspace = new EnumMap<>(Keyspace.class);

  public synchronized void addSamples(List<KeySample> newSamples) {
    for (KeySample sample : newSamples) {
      List<KeySample> samples =
          samplesByKeyspace.computeIfAbsent(sample.keyspace(), _ -> new ArrayList<>());
      samples.add(sample);
      if (samples.size() > MAX_SAMPLE_COUNT) {
        samplesByKeyspace.put(
            sample.keyspace(), getQuantiles(sample.keyspace(), MAX_SAMPLE_COUNT / 2));
      }
    }
  }

  /** Returns up to {@code countLimit} samples of each keyspace, in key order. */
  public synchronized List<KeySample> getSamples(int countLimit) {
    return samplesByKeyspace.keySet().stream()
        .flatMap(keyspace -> getQuantiles(keyspace, countLimit).stream())
        .toList();
  }

  /** Combines neighbouring samples into up to {@code countLimit} of about equal weight. */
  synchronized List<KeySample> getQuantiles(Keyspace keyspace, int countLimit) {
    List<KeySample> samples = new ArrayList<>(samplesByKeyspace.getOrDefault(keyspace, List.of()));
    samples.sort(Comparator.comparing(KeySample::key));
    long step = samples.stream().mapToLong(KeySample::byteCount).sum() / countLimit + 1;
    List<KeySample> quantiles = new ArrayList<>();
    long precedingBytes = 0;
    long lastBucket = -1;
    for (KeySample sample : samples) {
      if (precedingBytes / step > lastBucket) {
        lastBucket = precedingBytes / step;
        quantiles.add(sample);
      } else {
        KeySample last = quantiles.removeLast();
        quantiles.add(new KeySample(keyspace, last.key(), last.byteCount() + sample.byteCount()));
      }
      precedingBytes += sample.byteCount();
    }
    return quantiles;
  }
}
