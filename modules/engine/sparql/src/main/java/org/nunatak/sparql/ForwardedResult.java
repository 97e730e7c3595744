package org.nunatak.sparql;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Deadline;

/**
 * Cuts the result of a forwarded query into parts, and blocks its writer until they are requested.
 */
final class ForwardedResult implements ResponseSink {
  private final Deadline deadline;
  private final boolean isForSpreadsheets;
  private final BooleanSupplier isSenderLost;
  private final Semaphore requestPermits = new Semaphore(0);
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

  /** The answer to the sender's last call. */
  private volatile CompletableFuture<ForwardMessages.Part> reply = new CompletableFuture<>();

  private volatile @Nullable Throwable failure;
  private long timestamp;
  private int reservedBytes;
  private boolean hasSentPart;

  ForwardedResult(Deadline deadline, boolean isForSpreadsheets, BooleanSupplier isSenderLost) {
    this.deadline = deadline;
    this.isForSpreadsheets = isForSpreadsheets;
    this.isSenderLost = isSenderLost;
  }

  Deadline getDeadline() {
    return deadline;
  }

  /** Returns the next part. The previous one must have completed. Thread-safe. */
  CompletableFuture<ForwardMessages.Part> requestPart() {
    CompletableFuture<ForwardMessages.Part> part = new CompletableFuture<>();
    reply = part;
    requestPermits.release();
    Throwable earlierFailure = failure;
    if (earlierFailure != null) {
      part.completeExceptionally(earlierFailure);
    }
    return part;
  }

  @Override
  public void setSnapshot(long snapshot) {
    timestamp = snapshot;
  }

  @Override
  public boolean isForSpreadsheets() {
    return isForSpreadsheets;
  }

  @Override
  public boolean canWithhold(int length) {
    return !hasSentPart && length <= ForwardMessages.PART_BYTES - buffer.size();
  }

  @Override
  public void write(byte[] data, int length, boolean last) {
    for (int offset = 0; offset < length; ) {
      if (buffer.size() == ForwardMessages.PART_BYTES) {
        sendPart(false);
      }
      int byteCount = Math.min(length - offset, ForwardMessages.PART_BYTES - buffer.size());
      // The buffer, and the part that is being sent.
      int requiredBytes = 2 * (buffer.size() + byteCount);
      if (requiredBytes > reservedBytes) {
        deadline.getMemory().reserveBytes(requiredBytes - reservedBytes);
        reservedBytes = requiredBytes;
      }
      buffer.write(data, offset, byteCount);
      offset += byteCount;
    }
  }

  @Override
  public void discardOutput() {
    buffer.reset();
  }

  void sendPart(boolean isLast) {
    waitForRequest();
    hasSentPart = true;
    reply.complete(new ForwardMessages.Part(timestamp, buffer.toByteArray(), isLast));
    buffer.reset();
  }

  /** Fails the pending call and any later one. */
  void sendFailure(Throwable cause) {
    failure = cause;
    reply.completeExceptionally(cause);
  }

  /** Blocks until the sender has called for a part that it has not received. */
  void waitForRequest() {
    while (!Uninterruptibles.tryAcquireUninterruptibly(requestPermits, Deadline.CHECK_INTERVAL)) {
      if (isSenderLost.getAsBoolean()) {
        deadline.cancel();
      }
      deadline.checkActive();
    }
  }
}
