package org.nunatak.load.client;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.load.protocol.LoadMethods.Samples;
import org.nunatak.load.write.BulkWriter;
import org.nunatak.load.write.KeySampler;

/** The key samples of a loader's sessions. Thread-safe. */
final class InputSamples {
  private final KeySampler sampler = new KeySampler();
  private final List<byte[]> sealedSamples = new ArrayList<>();

  synchronized void addSamples(Samples samples) {
    sampler.addSamples(samples.samples());
    sealedSamples.addAll(samples.sealedSamples());
  }

  synchronized Samples getSamples() {
    return new Samples(sampler.getSamples(BulkWriter.SAMPLE_COUNT), List.copyOf(sealedSamples));
  }
}
