package org.nunatak.runtime;

import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A copy-on-write view of a directory. Changes are kept on the heap and never reach the directory,
 * so that code which repairs or converts files on opening them can inspect it.
 */
public final class OverlayDisk implements Disk {
  private final @Nullable Disk base;
  private final Set<String> names = new TreeSet<>();
  private final Map<String, OverlayFile> filesByName = new HashMap<>();
  private final Map<String, OverlayDisk> directoriesByName = new HashMap<>();

  /** For each entry that stems from {@link #base}, its name there. */
  private final Map<String, String> baseNamesByName = new HashMap<>();

  /** Creates a view of {@code base}, or of an empty directory if that is null. */
  public OverlayDisk(@Nullable Disk base) {
    this.base = base;
    if (base != null) {
      names.addAll(base.listNames());
      names.forEach(name -> baseNamesByName.put(name, name));
    }
  }

  @Override
  public synchronized Disk openDirectory(String name) {
    names.add(name);
    String baseName = baseNamesByName.get(name);
    return directoriesByName.computeIfAbsent(
        name,
        _ ->
            new OverlayDisk(
                base == null || baseName == null ? null : base.openDirectory(baseName)));
  }

  @Override
  public synchronized DiskFile openFile(String name) {
    names.add(name);
    String baseName = baseNamesByName.get(name);
    Disk disk = base;
    return filesByName.computeIfAbsent(
        name,
        _ ->
            new OverlayFile(
                disk == null || baseName == null ? null : () -> disk.openFileForReading(baseName)));
  }

  @Override
  public synchronized MappedFile mapFile(String name) {
    checkExists(name);
    OverlayFile file = filesByName.get(name);
    String baseName = baseNamesByName.get(name);
    return base != null && baseName != null && (file == null || !file.isChanged())
        ? base.mapFile(baseName)
        : MappedFile.wrap(((OverlayFile) openFile(name)).copyToMemory());
  }

  @Override
  public synchronized boolean exists(String name) {
    return names.contains(name);
  }

  /** A file that exists only in this view has a stamp of zeros. */
  @Override
  public synchronized FileStamp getStamp(String name) {
    checkExists(name);
    String baseName = baseNamesByName.get(name);
    return base == null || baseName == null
        ? new FileStamp(0, 0, 0, 0, 0)
        : base.getStamp(baseName);
  }

  @Override
  public synchronized List<String> listNames() {
    return List.copyOf(names);
  }

  @Override
  public synchronized void rename(String sourceName, String targetName) {
    checkExists(sourceName);
    names.remove(sourceName);
    names.add(targetName);
    moveEntry(filesByName, sourceName, targetName);
    moveEntry(directoriesByName, sourceName, targetName);
    moveEntry(baseNamesByName, sourceName, targetName);
  }

  @Override
  public synchronized void delete(String name) {
    names.remove(name);
    filesByName.remove(name);
    directoriesByName.remove(name);
    baseNamesByName.remove(name);
  }

  @Override
  public void syncDirectory() {}

  @Override
  public long getUsableBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public String toString() {
    return base == null ? "an absent directory" : base.toString();
  }

  private void checkExists(String name) {
    if (!names.contains(name)) {
      throw new UncheckedIOException(new NoSuchFileException(this + "/" + name));
    }
  }

  private static <T> void moveEntry(Map<String, T> entries, String sourceName, String targetName) {
    T value = entries.remove(sourceName);
    entries.compute(targetName, (_, _) -> value);
  }
}
