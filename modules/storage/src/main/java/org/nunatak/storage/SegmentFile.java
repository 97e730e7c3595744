package org.nunatak.storage;

import static com.google.common.base.Preconditions.checkState;

import java.util.concurrent.atomic.AtomicInteger;
import org.nunatak.runtime.MappedFile;

/** A mapped, reference-counted segment file, which is deleted after its last release. */
final class SegmentFile {
  private final SegmentDirectory directory;
  private final String name;
  private final MappedFile mappedFile;
  private final Segment segment;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  SegmentFile(SegmentDirectory directory, String name, MappedFile mappedFile, Segment segment) {
    this.directory = directory;
    this.name = name;
    this.mappedFile = mappedFile;
    this.segment = segment;
  }

  String getName() {
    return name;
  }

  Segment getSegment() {
    return segment;
  }

  void retain() {
    checkState(referenceCount.getAndIncrement() > 0, "%s was already released", name);
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      directory.disposeFile(name, mappedFile);
    }
  }
}
