package org.nunatak.load.client;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nunatak.load.protocol.LoadMethods.PartResult;
import org.nunatak.runtime.StoreException;

/** The counts and buffers that the {@link DocumentSender}s of a load share. Thread-safe. */
final class SendTotals {
  private static final int MAX_WARNING_COUNT = 10;

  private final @Nullable OutputStream invalidLineOutput;
  private final Queue<byte[]> spareBuffers = new ConcurrentLinkedQueue<>();
  private long quadCount;
  private long invalidLineCount;
  private volatile boolean hasFailed;

  private final Consumer<String> warningListener;
  private int warningCount;

  SendTotals(@Nullable OutputStream invalidLineOutput, Consumer<String> warningListener) {
    this.warningListener = warningListener;
    this.invalidLineOutput = invalidLineOutput;
  }

  synchronized void addResult(PartResult result) {
    if (result.warning() != null && ++warningCount <= MAX_WARNING_COUNT) {
      warningListener.accept(
          result.warning()
              + (warningCount == MAX_WARNING_COUNT ? "; further such files are not listed" : ""));
    }
    quadCount += result.quadCount();
    invalidLineCount += result.invalidLineCount();
    if (invalidLineOutput != null) {
      try {
        invalidLineOutput.write(result.invalidLines());
      } catch (IOException failure) {
        throw new StoreException(
            StoreException.Code.INVALID_INPUT,
            "cannot write the skipped lines: " + failure.getMessage());
      }
    }
  }

  synchronized long getQuadCount() {
    return quadCount;
  }

  synchronized long getInvalidLineCount() {
    return invalidLineCount;
  }

  void markFailed() {
    hasFailed = true;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  byte @Nullable [] pollBuffer() {
    return spareBuffers.poll();
  }

  void offerBuffer(byte[] buffer) {
    if (buffer.length <= 2 * LoadOptions.DEFAULT_PART_BYTE_COUNT) {
      spareBuffers.add(buffer);
    }
  }
}
