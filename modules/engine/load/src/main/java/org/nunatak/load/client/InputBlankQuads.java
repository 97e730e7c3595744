package org.nunatak.load.client;

import java.util.ArrayList;
import java.util.List;
import org.nunatak.load.protocol.LoadMethods.BlankQuads;
import org.nunatak.load.protocol.LoadMethods.SealedQuads;

/**
 * The quads of a replacement's input that have blank nodes. The sessions return them to the loader,
 * which passes them on to the one that reads the replaced graphs. Thread-safe.
 */
final class InputBlankQuads {
  private final List<SealedQuads> batches = new ArrayList<>();
  private final boolean isReplacement;
  private final long byteLimit;
  private long remainingBytes;
  private boolean isComplete;

  InputBlankQuads(boolean isReplacement, long byteLimit) {
    this.byteLimit = byteLimit;
    this.isReplacement = isReplacement;
    resetQuads();
  }

  /** Requires that no session has parsed a part, or that all which have are lost. */
  synchronized void resetQuads() {
    batches.clear();
    remainingBytes = byteLimit;
    isComplete = isReplacement;
  }

  /** Returns whether no session has added such a quad by itself since {@link #resetQuads}. */
  synchronized boolean isComplete() {
    return isComplete;
  }

  synchronized void addQuads(BlankQuads part) {
    for (SealedQuads batch : part.batches()) {
      batches.add(batch);
      remainingBytes -= batch.content().length;
    }
    isComplete &= remainingBytes > 0;
  }

  /** Takes note of every result, since a repeated part may return fewer quads than the first. */
  synchronized void checkResult(BlankQuads part) {
    isComplete &= part.isComplete();
  }

  synchronized List<SealedQuads> listBatches() {
    return List.copyOf(batches);
  }
}
