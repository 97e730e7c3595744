package org.nunatak.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of the file system. */
public final class FileDisk implements Disk {
  /** For a file system that reports no size, such as ramfs. Sums of it do not overflow. */
  private static final long UNKNOWN_USABLE_BYTES = 1L << 50;

  private static final Logger LOGGER = LoggerFactory.getLogger(FileDisk.class);

  private final Path directory;
  private final SyncMonitor syncMonitor;
  private final Runnable ownershipCheck;

  /**
   * Opens {@code directory}, creating it and its parents if they are absent, and makes its name
   * durable.
   */
  public FileDisk(Path directory) {
    this(directory, () -> {});
  }

  /**
   * Also runs {@code ownershipCheck}, which may throw, before an entry of {@code directory} or of a
   * subdirectory is opened for writing, renamed or deleted.
   */
  public FileDisk(Path directory, Runnable ownershipCheck) {
    this(directory, new SyncMonitor(System::nanoTime), ownershipCheck);
  }

  private FileDisk(Path directory, SyncMonitor syncMonitor, Runnable ownershipCheck) {
    this.ownershipCheck = ownershipCheck;
    this.syncMonitor = syncMonitor;
    this.directory = directory.toAbsolutePath();
    Path parent = this.directory.getParent();
    if (parent == null) {
      return;
    }
    if (!Files.isDirectory(this.directory)) {
      FileDisk parentDisk = new FileDisk(parent, syncMonitor, ownershipCheck);
      IoOperation.run(() -> Files.createDirectories(this.directory));
      parentDisk.syncDirectory();
      return;
    }
    // Whoever created the directory may not have synced its parent.
    try {
      syncMonitor.runSync(() -> ChannelFile.syncDirectory(parent));
    } catch (UncheckedIOException failure) {
      // The parent of a mount point may be unreadable or on a file system without fsync.
      LOGGER.warn(
          "cannot sync the parent of {}: {}", directory, String.valueOf(failure.getCause()));
    }
  }

  @Override
  public FileDisk openDirectory(String name) {
    ownershipCheck.run();
    return new FileDisk(resolveName(name), syncMonitor, ownershipCheck);
  }

  @Override
  public DiskFile openFile(String name) {
    ownershipCheck.run();
    return new ChannelFile(
        resolveName(name),
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
        syncMonitor);
  }

  @Override
  public DiskFile openFileForReading(String name) {
    return new ChannelFile(resolveName(name), Set.of(StandardOpenOption.READ), syncMonitor);
  }

  @Override
  public MappedFile mapFile(String name) {
    return SystemMappedFile.map(resolveName(name));
  }

  @Override
  public MappedFile mapFileForRandomAccess(String name) {
    MappedFile file = mapFile(name);
    PageCache.disableReadAhead(file.getMemory());
    return file;
  }

  @Override
  public boolean exists(String name) {
    return getFileSize(name) >= 0;
  }

  /** Unlike {@link Files#exists}, this does not report an I/O error as an absent file. */
  @Override
  public long getFileSize(String name) {
    try {
      return Files.size(resolveName(name));
    } catch (NoSuchFileException _) {
      return -1;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public FileStamp getStamp(String name) {
    Map<String, Object> attributes =
        IoOperation.run(() ->
            Files.readAttributes(
                resolveName(name), "unix:ino,ctime,lastModifiedTime,creationTime"));
    return new FileStamp(
        (Long) requireNonNull(attributes.get("ino")),
        ((FileTime) requireNonNull(attributes.get("ctime"))).to(TimeUnit.NANOSECONDS),
        ((FileTime) requireNonNull(attributes.get("lastModifiedTime"))).to(TimeUnit.NANOSECONDS),
        ((FileTime) requireNonNull(attributes.get("creationTime"))).to(TimeUnit.NANOSECONDS),
        InodeGenerations.readGeneration(resolveName(name)));
  }

  @Override
  public void scrubDevice(String name, long startOffset, long endOffset) {
    DeviceScrub.scrubRange(resolveName(name), startOffset, endOffset, syncMonitor);
  }

  @Override
  public List<String> listNames() {
    return IoOperation.run(() -> MoreFiles.listFiles(directory)).stream()
        .map(path -> path.getFileName().toString())
        .sorted()
        .toList();
  }

  @Override
  public void rename(String sourceName, String targetName) {
    ownershipCheck.run();
    syncMonitor.runWrite(() ->
        IoOperation.run(() ->
            Files.move(
                resolveName(sourceName), resolveName(targetName), StandardCopyOption.ATOMIC_MOVE)));
  }

  @Override
  public void delete(String name) {
    ownershipCheck.run();
    Path path = resolveName(name);
    try {
      if (Files.isDirectory(path)) {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      } else {
        Files.deleteIfExists(path);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void syncDirectory() {
    syncMonitor.runSync(() -> ChannelFile.syncDirectory(directory));
  }

  @Override
  public boolean isStalled() {
    return syncMonitor.isStalled();
  }

  @Override
  public DiskSpeed getSpeed() {
    return syncMonitor.getSpeed();
  }

  @Override
  public long getUsableBytes() {
    return readUsableBytes(directory);
  }

  /** Returns the usable space of the file system of {@code path}, or 0 if the path is absent. */
  public static long readUsableBytes(Path path) {
    long usableBytes = path.toFile().getUsableSpace();
    boolean isSizeUnknown =
        usableBytes == 0 && path.toFile().getTotalSpace() == 0 && Files.exists(path);
    return isSizeUnknown ? UNKNOWN_USABLE_BYTES : usableBytes;
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  private Path resolveName(String name) {
    checkArgument(
        !name.isEmpty() && !name.contains("/") && !name.equals(".") && !name.equals(".."),
        "invalid file name '%s'",
        name);
    return directory.resolve(name);
  }
}
