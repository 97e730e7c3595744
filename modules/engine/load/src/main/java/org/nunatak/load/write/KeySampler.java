package org.nunatak.load.write;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.nunatak.protocol.KeySample;
import org.nunatak.protocol.Keyspace;
import org.nunatak.protocol.Span;
import org.nunatak.storage.key.Key;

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

  /**
   * Cuts a whole keyspace into up to {@code countLimit} spans of about equal weight, or none if it
   * has no samples.
   */
  public synchronized List<Span> splitKeyspace(Keyspace keyspace, int countLimit) {
    List<KeySample> quantiles = getQuantiles(keyspace, countLimit);
    List<Span> spans = new ArrayList<>();
    Key start = Key.MIN;
    for (int index = 1; index <= quantiles.size(); index++) {
      Key end = index == quantiles.size() ? Key.MAX : quantiles.get(index).key();
      if (end.compareTo(start) > 0) {
        spans.add(Span.of(keyspace, start, end));
        start = end;
      }
    }
    return spans;
  }

  /** Combines neighbouring samples into up to {@code countLimit} of about equal weight. */
  private List<KeySample> getQuantiles(Keyspace keyspace, int countLimit) {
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
