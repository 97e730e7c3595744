package org.nunatak.cli;

import com.google.common.base.Throwables;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * Ends the blocking calls of one request when its node is gone. A query or a check may rightly send
 * nothing for an hour, so silence alone does not decide: the cluster is asked, on another
 * connection, whether it still serves the request.
 */
final class StallDetector {
  static final int PROBES_PER_TIMEOUT = 3;

  private final String endpoint;
  private final Duration timeout;
  private final BooleanSupplier runningProbe;
  private volatile long lastProgressNanos;

  StallDetector(String endpoint, Duration timeout, BooleanSupplier runningProbe) {
    this.endpoint = endpoint;
    this.timeout = timeout;
    this.runningProbe = runningProbe;
  }

  /** Runs {@code call} on a virtual thread, whose interruption closes the socket that it uses. */
  <T> T runCall(Callable<T> call) throws IOException {
    FutureTask<T> task = new FutureTask<>(call);
    recordProgress();
    Thread.startVirtualThread(task);
    try {
      while (true) {
        try {
          return task.get(timeout.toNanos() / PROBES_PER_TIMEOUT, TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
          checkProgress(task);
        }
      }
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + endpoint);
    } finally {
      task.cancel(true);
    }
  }

  /** Returns a stream whose writes, within {@link #runCall}, count as progress. */
  OutputStream observeOutput(OutputStream output) {
    return new FilterOutputStream(output) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        out.write(bytes, offset, length);
        recordProgress();
      }
    };
  }

  /** Returns a stream whose reads fail when the node is gone. */
  InputStream guardInput(InputStream input) {
    return new FilterInputStream(input) {
      @Override
      public int read() throws IOException {
        return in.available() > 0 ? in.read() : runCall(in::read);
      }

      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        return in.available() > 0
            ? in.read(target, offset, length)
            : runCall(() -> in.read(target, offset, length));
      }
    };
  }

  private void checkProgress(FutureTask<?> task) throws SocketTimeoutException {
    // The probe of a silent node is slow, so the time is taken before it.
    long silentNanos = System.nanoTime() - lastProgressNanos;
    if (runningProbe.getAsBoolean()) {
      recordProgress();
    } else if (silentNanos >= timeout.toNanos() && !task.isDone()) {
      throw new SocketTimeoutException(
          "%s has sent nothing for %d s and does not confirm the request; see --stall-timeout"
              .formatted(endpoint, Duration.ofNanos(silentNanos).toSeconds()));
    }
  }

  private void recordProgress() {
    lastProgressNanos = System.nanoTime();
  }
}
