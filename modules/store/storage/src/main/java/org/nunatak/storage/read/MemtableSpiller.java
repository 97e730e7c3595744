package org.nunatak.storage.read;

import com.google.common.collect.Sets;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CheckedLines;
import org.nunatak.runtime.DeletedFiles;
import org.nunatak.runtime.DiskAccount;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.MappedFile;
import org.nunatak.storage.file.SegmentDirectory;
import org.nunatak.storage.memtable.MemtableReference;
import org.nunatak.storage.memtable.MemtableView;
import org.nunatak.storage.row.MemtableRun;
import org.nunatak.storage.row.SortedRows;
import org.nunatak.storage.row.SpilledRun;

/**
 * Bounds the heap that long-lived views hold. Each keeps the memtables of its time, which the store
 * has flushed since. Beyond a limit, those are replaced by mapped temporary files. Without disk
 * space for those, the reads of the oldest views fail. Thread-safe.
 */
public final class MemtableSpiller {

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

  public MemtableSpiller(SegmentDirectory directory, long byteLimit) {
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
  public void handleFlush() {
    List<Registration> oldViews = new ArrayList<>(advanceFlushCount());
    while (!tryEnforceLimit(oldViews)) {
      discardRuns(oldViews.removeFirst());
    }
  }

  /** Returns false if {@code oldViews} fit neither the heap limit nor the disk. */
  private boolean tryEnforceLimit(List<Registration> oldViews) {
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
    long fileBytes =
        runs.stream().mapToLong(SortedRows::getRowCount).sum() * CheckedLines.LINE_BYTES;
    return wordCount * Long.BYTES <= byteLimit
        || directory
            .getDiskAccount()
            .tryWrite(fileBytes, DiskAccount.Floor.GROWTH, () -> spillRuns(oldViews, runs));
  }

  private synchronized void discardRuns(Registration view) {
    if (registrations.remove(view)) {
      for (MemtableReference memtable : view.memtables) {
        memtable.replaceRuns(run -> new MemtableRun.DiscardedRun(SortedRows.getRowCount(run)));
      }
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
    SpillFile file = DeletedFiles.retryWrite(() -> writeRuns(name, runs));
    int lineCount = runs.stream().mapToInt(SortedRows::getRowCount).sum();
    CheckedLines lines = new CheckedLines(file.mappedFile(), 0, lineCount, name);
    IdentityHashMap<LongBuffer, SpilledRun> mappedRuns = new IdentityHashMap<>();
    int firstLine = 0;
    for (LongBuffer run : runs) {
      mappedRuns.put(run, new SpilledRun(lines, firstLine, SortedRows.getRowCount(run)));
      firstLine += SortedRows.getRowCount(run);
    }
    views.forEach(view -> replaceRuns(view, file, mappedRuns::get));
    releaseFile(file);
  }

  private SpillFile writeRuns(String name, List<LongBuffer> runs) {
    int lineCount = 0;
    try (DiskFile file = directory.getDisk().openFile(name)) {
      for (LongBuffer run : runs) {
        SpilledRun.writeRun(run, file, lineCount);
        lineCount += SortedRows.getRowCount(run);
      }
    }
    return new SpillFile(name, directory.getDisk().mapFile(name), new AtomicInteger(1));
  }

  private synchronized void replaceRuns(
      Registration view, SpillFile file, Function<LongBuffer, MemtableRun> findCopy) {
    if (registrations.remove(view)) {
      file.referenceCount().incrementAndGet();
      view.file = file;
      view.memtables.forEach(memtable -> memtable.replaceRuns(findCopy));
    }
  }

  private void releaseFile(SpillFile file) {
    if (file.referenceCount().decrementAndGet() == 0) {
      directory.disposeFile(file.name(), file.mappedFile());
    }
  }
}
