package org.nunatak.storage.file;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.storage.key.IndexOrder;
import org.nunatak.storage.key.KeyInterval;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens each segment file once during a recovery, and collects what cannot be opened. */
public final class RecoveredFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveredFiles.class);

  private final SegmentDirectory directory;
  private final Map<String, SegmentFile> filesByName = new TreeMap<>();
  private final Set<String> lostNames = new TreeSet<>();
  private final Map<IndexOrder, List<KeyInterval>> lostIntervals = new EnumMap<>(IndexOrder.class);

  public RecoveredFiles(SegmentDirectory directory) {
    this.directory = directory;
  }

  /** Returns the file, which is valid until {@link #releaseFiles}, or null if it is lost. */
  public @Nullable SegmentFile openFile(String name) {
    if (lostNames.contains(name)) {
      return null;
    }
    directory.reserveName(name);
    try {
      return filesByName.computeIfAbsent(name, directory::openSegment);
    } catch (CorruptDataException failure) {
      addLostFile(name, failure);
      return null;
    }
  }

  /** Returns whether {@link #openFile} was called for {@code name}. */
  public boolean isReferenced(String name) {
    return filesByName.containsKey(name) || lostNames.contains(name);
  }

  public void addLostFile(String name, CorruptDataException failure) {
    LOGGER.error("cannot recover {} in {}: {}", name, directory.getDisk(), failure.getMessage());
    lostNames.add(name);
  }

  public void addLostInterval(IndexOrder order, KeyInterval interval) {
    lostIntervals.computeIfAbsent(order, _ -> new ArrayList<>()).add(interval);
  }

  public Set<SegmentFile> listOpenFiles() {
    return new LinkedHashSet<>(filesByName.values());
  }

  public StoreDamage getDamage() {
    return new StoreDamage(lostNames, lostIntervals);
  }

  /** Returns the lost files, and the segment files that nothing refers to. */
  public List<String> listUnusedNames() {
    return directory.getDisk().listNames().stream()
        .filter(name ->
            lostNames.contains(name)
                || (name.endsWith(SegmentNames.SUFFIX) && !filesByName.containsKey(name)))
        .toList();
  }

  /** Releases the references of the recovery. */
  public void releaseFiles() {
    filesByName.values().forEach(SegmentFile::release);
  }
}
