package org.nunatak.storage.file;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.MappedFile;
import org.nunatak.runtime.UnsupportedFormatException;
import org.nunatak.runtime.VerifiableFiles;
import org.nunatak.storage.segment.Segment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks which segment files are in use and which of those are damaged. Thread-safe. */
public final class SegmentVerifier implements VerifiableFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentVerifier.class);

  private final Disk disk;
  private final Map<String, Long> sizesByName = new ConcurrentSkipListMap<>();
  private final Set<String> damagedNames = new ConcurrentSkipListSet<>();

  SegmentVerifier(Disk disk) {
    this.disk = disk;
  }

  void addFile(String name, long byteCount) {
    sizesByName.put(name, byteCount);
  }

  /** Must precede the deletion of the file. */
  synchronized void removeFile(String name) {
    sizesByName.remove(name);
    damagedNames.remove(name);
  }

  /** Records damage, unless the file is no longer in use. */
  synchronized void reportDamage(String name, Throwable failure) {
    if (sizesByName.containsKey(name) && damagedNames.add(name)) {
      LOGGER.error("segment {} in {} is damaged: {}", name, disk, failure.getMessage());
    }
  }

  public synchronized Set<String> getDamagedNames() {
    return damagedNames.isEmpty() ? Set.of() : new TreeSet<>(damagedNames);
  }

  @Override
  public void checkFileSizes() {
    sizesByName.forEach(this::checkFileSize);
  }

  @Override
  public List<Task> listVerificationTasks() {
    return sizesByName.entrySet().stream()
        .map(file -> new Task(file.getValue(), () -> verifyFile(file.getKey())))
        .toList();
  }

  private void checkFileSize(String name, long expectedSize) {
    long size = disk.getFileSize(name);
    if (size != expectedSize) {
      reportDamage(name, CorruptDataException.forFileSize(name, size, expectedSize));
    }
  }

  /** Maps the file again, and so verifies what the next start would find under its name. */
  private void verifyFile(String name) {
    Long expectedSize = sizesByName.get(name);
    if (expectedSize == null) {
      return;
    }
    try (MappedFile file = disk.mapFileForRandomAccess(name)) {
      file.prefetch(0, expectedSize);
      Segment segment = new Segment(file, name, null);
      SegmentNames.checkFingerprint(name, segment);
      segment.verifyBlocks();
      segment.verifyFilter();
      disk.scrubDevice(name, 0, expectedSize);
    } catch (CorruptDataException | UnsupportedFormatException | InternalError failure) {
      reportDamage(name, failure);
    } catch (UncheckedIOException failure) {
      // Having no descriptor or address space left is not damage, unlike a missing file.
      if (disk.exists(name)) {
        LOGGER.warn("cannot verify segment {} in {}", name, disk, failure);
      } else {
        reportDamage(name, failure);
      }
    }
  }
}
