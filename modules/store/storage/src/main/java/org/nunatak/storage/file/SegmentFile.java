package org.nunatak.storage.file;

import static com.google.common.base.Preconditions.checkState;

import java.util.concurrent.atomic.AtomicInteger;
import org.nunatak.runtime.MappedFile;
import org.nunatak.storage.segment.Segment;

/** A mapped, reference-counted segment file, which is deleted after its last release. */
public final class SegmentFile {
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

  public String getName() {
    return name;
  }

  public Segment getSegment() {
    return segment;
  }

  public void retain() {
    checkState(referenceCount.getAndIncrement() > 0, "%s was already released", name);
  }

  public void release() {
    if (referenceCount.decrementAndGet() == 0) {
      directory.disposeFile(name, mappedFile);
    }
  }
}
