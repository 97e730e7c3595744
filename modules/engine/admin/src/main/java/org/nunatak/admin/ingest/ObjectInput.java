package org.nunatak.admin.ingest;

import com.google.common.base.CharMatcher;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;
import org.nunatak.admin.storage.SharedStore;
import org.nunatak.admin.storage.SharedStore.ObjectInfo;
import org.nunatak.admin.storage.StorageRoots;
import org.nunatak.load.client.StoredInput;
import org.nunatak.protocol.Futures;
import org.nunatak.protocol.Retrier;
import org.nunatak.protocol.RetryPolicy;
import org.nunatak.runtime.StoreException;

/** An object of {@code store}, which is at {@code location}, as it was when a job listed it. */
record ObjectInput(SharedStore store, String location, ObjectInfo object, Retrier retrier)
    implements StoredInput {
  private static final int RANGE_BYTES = 2 << 20;

  /** Concurrent requests hide the latency of an object store. */
  private static final int PENDING_RANGE_COUNT = 4;

  @Override
  public String getName() {
    return CharMatcher.is('/').trimTrailingFrom(location) + "/" + object.name();
  }

  @Override
  public String getUrl() {
    return location.startsWith(StorageRoots.S3_SCHEME)
        ? getName()
        : Path.of(getName()).toUri().toString();
  }

  @Override
  public long getByteCount() {
    return object.byteCount();
  }

  @Override
  public InputStream openStream() {
    Iterator<InputStream> ranges =
        new AbstractIterator<>() {
          private final Deque<CompletableFuture<byte[]>> pendingRanges = new ArrayDeque<>();
          private long nextOffset;

          @Override
          protected @Nullable InputStream computeNext() {
            for (;
                pendingRanges.size() < PENDING_RANGE_COUNT && nextOffset < object.byteCount();
                nextOffset += RANGE_BYTES) {
              long offset = nextOffset;
              pendingRanges.add(
                  CompletableFuture.supplyAsync(
                      () -> readRange(offset), Thread::startVirtualThread));
            }
            return pendingRanges.isEmpty()
                ? endOfData()
                : new ByteArrayInputStream(Futures.await(pendingRanges.remove()));
          }
        };
    // Closing a SequenceInputStream would read all its remaining ranges.
    return CloseShieldInputStream.wrap(new SequenceInputStream(Iterators.asEnumeration(ranges)));
  }

  private byte[] readRange(long offset) {
    int length = (int) Math.min(RANGE_BYTES, object.byteCount() - offset);
    byte[] bytes =
        retrier.retryBlocking(
            RetryPolicy.BULK, () -> store.readRange(object.name(), offset, length));
    if (bytes.length != length) {
      throw new StoreException(
          StoreException.Code.INVALID_INPUT,
          "cannot read %s: it has %d bytes at offset %d, expected %d"
              .formatted(getName(), bytes.length, offset, length));
    }
    return bytes;
  }

  @Override
  public void checkUnchanged() throws IOException {
    List<ObjectInfo> current =
        retrier.retryBlocking(RetryPolicy.BULK, () -> store.listObjects(object.name()));
    if (!current.contains(object)) {
      throw new IOException(
          current.isEmpty()
              ? "it was deleted, or the nodes have different storage there"
              : "the file changed during the load");
    }
  }
}
