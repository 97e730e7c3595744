package org.nunatak.storage;

import com.google.common.collect.Sets;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.MappedFile;

/**
 * Bounds the heap that long-lived views hold. Each keeps the memtables of its time, which the store
 * has flushed since. Beyond a limit, those are replaced by mapped temporary files. Thread-safe.
 */
final class MemtableSpiller {
  private static final int WRITE_BUFFER_BYTES = 1 << 18;

  /** The memtables of one open view. */
  static final class Registration {
    private final List<MemtableReference> memtables;
    private final long flushCount;
    private @Nullable SpillFile file;

    private Registration(List<MemtableReference> memtables, long flushCount) {
      this.memtables = memtables;
      this.flushCount = flushCount;
    }
  }

  private record SpillFile(String name, MappedFile mappedFile, AtomicInteger referenceCount) {}

  private final SegmentDirectory directory;
  private final long byteLimit;

  /** The open views whose memtables are on the heap, oldest first. */
  private final Set<Registration> registrations = new LinkedHashSet<>();

  private long flushCount;

  MemtableSpiller(SegmentDirectory directory, long byteLimit) {
    this.directory = directory;
    this.byteLimit = byteLimit;
  }

  synchronized Registration registerView(List<MemtableReference> memtables) {
    Registration registration = new Registration(memtables, flushCount);
    registrations.add(registration);
    return registration;
  }

  synchronized void unregisterView(Registration registration) {
    registrations.remove(registration);
    if (registration.file != null) {
      releaseFile(registration.file);
    }
  }

  /** Spills the views that predate the previous flush, if they exceed the limit. Blocking. */
  void handleFlush() {
    List<Registration> oldViews = advanceFlushCount();
    Set<LongBuffer> seenRuns = Sets.newIdentityHashSet();
    Set<long[]> seenFilters = Sets.newIdentityHashSet();
    List<LongBuffer> runs = new ArrayList<>();
    long wordCount = 0;
    for (MemtableView view :
        oldViews.stream()
            .flatMap(old -> old.memtables.stream())
            .map(MemtableReference::getView)
            .toList()) {
      wordCount += seenFilters.add(view.filter()) ? view.filter().length : 0;
      for (LongBuffer run : view.runs()) {
        if (seenRuns.add(run)) {
          runs.add(run);
          wordCount += run.limit();
        }
      }
    }
    if (wordCount * Long.BYTES > byteLimit) {
      spillRuns(oldViews, runs);
    }
  }

  private synchronized List<Registration> advanceFlushCount() {
    long previousCount = flushCount++;
    return registrations.stream()
        .takeWhile(registration -> registration.flushCount < previousCount)
        .toList();
  }

  private void spillRuns(List<Registration> views, List<LongBuffer> runs) {
    String name = directory.createTemporaryName();
    writeRuns(name, runs);
    SpillFile file = new SpillFile(name, directory.getDisk().mapFile(name), new AtomicInteger(1));
    IdentityHashMap<LongBuffer, LongBuffer> mappedRuns = new IdentityHashMap<>();
    long offset = 0;
    for (LongBuffer run : runs) {
      MemorySegment memory =
          file.mappedFile().getMemory().asSlice(offset, (long) run.limit() * Long.BYTES);
      mappedRuns.put(run, ByteBuffers.wrapMemory(memory).asLongBuffer());
      offset += memory.byteSize();
    }
    views.forEach(view -> replaceRuns(view, file, mappedRuns::get));
    releaseFile(file);
  }

  private void writeRuns(String name, List<LongBuffer> runs) {
    ByteBuffer buffer = ByteBuffer.allocate(WRITE_BUFFER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    try (DiskFile file = directory.getDisk().openFile(name)) {
      long offset = 0;
      for (LongBuffer run : runs) {
        for (int start = 0, length; start < run.limit(); start += length) {
          length = Math.min(run.limit() - start, WRITE_BUFFER_BYTES / Long.BYTES);
          buffer.clear().asLongBuffer().put(run.slice(start, length));
          file.write(offset, buffer.limit(length * Long.BYTES));
          offset += (long) length * Long.BYTES;
        }
      }
    }
  }

  private synchronized void replaceRuns(
      Registration view, SpillFile file, UnaryOperator<LongBuffer> mapRun) {
    if (registrations.remove(view)) {
      file.referenceCount().incrementAndGet();
      view.file = file;
      view.memtables.forEach(
          memtable -> memtable.setView(memtable.getView().mapRunsWithoutFilter(mapRun)));
    }
  }

  private void releaseFile(SpillFile file) {
    if (file.referenceCount().decrementAndGet() == 0) {
      directory.disposeFile(file.name(), file.mappedFile());
    }
  }
}
