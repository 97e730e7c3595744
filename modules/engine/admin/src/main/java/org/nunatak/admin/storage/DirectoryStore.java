package org.nunatak.admin.storage;

import com.google.common.collect.Streams;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.DurableFiles;
import org.nunatak.runtime.StoreException;

/**
 * Objects as the files of a directory. Each operation opens the directory once, and finds the
 * marker and its object relative to that descriptor. So both are on one file system, whatever is
 * mounted or unmounted meanwhile.
 */
public final class DirectoryStore implements SharedStore {
  private static final Path CURRENT_DIRECTORY = Path.of(".");

  @FunctionalInterface
  private interface Operation<T> {
    T run(SecureDirectoryStream<Path> handle) throws IOException;
  }

  private final Path directory;
  private final boolean isShared;
  private final @Nullable String markerName;

  /**
   * Creates nothing before the first object.
   *
   * @param isShared whether other processes may write too, which needs a file system with hard
   *     links
   */
  public DirectoryStore(Path directory, boolean isShared) {
    this(directory, isShared, null);
  }

  /** See {@link StorageRoots#openStore(SharedLocation)} for {@code markerName}. */
  DirectoryStore(Path directory, boolean isShared, @Nullable String markerName) {
    this.directory = directory;
    this.isShared = isShared;
    this.markerName = markerName;
  }

  @Override
  public boolean createObject(String name, byte[] contents) {
    Path file = toRelativePath(name);
    if (markerName == null) {
      try {
        DurableFiles.createDirectories(directory);
      } catch (IOException failure) {
        throw createFailure(failure);
      }
    }
    return runOperation(
            handle -> {
              boolean isCreated = !hasFile(handle, file) && createFile(handle, file, contents);
              syncDirectories(handle, file);
              return isCreated;
            })
        .orElseThrow(() -> createFailure(new NoSuchFileException(name)));
  }

  @Override
  public void syncObject(String name) {
    Path file = toRelativePath(name);
    var _ =
        runOperation(
                handle -> {
                  syncDirectories(handle, file);
                  return readSize(handle, file);
                })
            .orElseThrow(() -> createFailure(new NoSuchFileException(name)));
  }

  @Override
  public byte @Nullable [] readObject(String name) {
    return runOperation(
            handle -> {
              try (FileChannel file = openFile(handle, toRelativePath(name))) {
                return Channels.newInputStream(file).readAllBytes();
              }
            })
        .orElse(null);
  }

  @Override
  public byte[] readRange(String name, long offset, int length) {
    return runOperation(
            handle -> {
              try (FileChannel file = openFile(handle, toRelativePath(name))) {
                return Channels.newInputStream(file.position(offset)).readNBytes(length);
              }
            })
        .orElse(new byte[0]);
  }

  @Override
  public long getSize(String name) {
    return runOperation(handle -> readSize(handle, toRelativePath(name))).orElse(ABSENT);
  }

  @Override
  public List<String> listNames(String subdirectory) {
    return runOperation(
            handle -> {
              try (DirectoryStream<Path> files =
                  handle.newDirectoryStream(toRelativePath(subdirectory))) {
                return Streams.stream(files).map(file -> file.getFileName().toString()).toList();
              }
            })
        .orElse(List.of());
  }

  /** Refuses symbolic links, which could lead out of the root. */
  @Override
  public List<ObjectInfo> listObjects(String path) {
    List<ObjectInfo> objects = new ArrayList<>();
    try (Stream<Path> files =
        Files.walk(directory.toRealPath().resolve(ObjectStore.checkName(path)))) {
      for (Path file : files.sorted().toList()) {
        String name = directory.toRealPath().relativize(file).toString();
        if (SharedStore.isHidden(name)) {
          continue;
        }
        BasicFileAttributes attributes =
            Files.readAttributes(file, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        if (attributes.isRegularFile()) {
          objects.add(
              new ObjectInfo(name, attributes.size(), attributes.lastModifiedTime().toString()));
        } else if (!attributes.isDirectory()) {
          throw new StoreException(
              StoreException.Code.INVALID_INPUT,
              "%s is a symbolic link or a special file, expected a regular file or a directory"
                  .formatted(file));
        }
      }
    } catch (NoSuchFileException failure) {
      if (!objects.isEmpty()) {
        throw createFailure(failure);
      }
    } catch (IOException | UncheckedIOException failure) {
      throw createFailure(failure);
    }
    return objects;
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  /** Returns nothing if the directory, or a file that {@code operation} needs, is absent. */
  private <T> Optional<T> runOperation(Operation<T> operation) {
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory)) {
      if (!(stream instanceof SecureDirectoryStream<Path> handle)) {
        throw new IOException("the operating system cannot open files relative to a directory");
      }
      checkMarker(handle);
      try {
        return Optional.of(operation.run(handle));
      } catch (NoSuchFileException _) {
        checkMarker(handle);
        return Optional.empty();
      }
    } catch (NoSuchFileException _) {
      if (markerName != null) {
        throw SharedLocation.createMarkerFailure(this, markerName);
      }
      return Optional.empty();
    } catch (IOException | DirectoryIteratorException failure) {
      throw createFailure(failure);
    }
  }

  private void checkMarker(SecureDirectoryStream<Path> handle) throws IOException {
    if (markerName != null && !hasFile(handle, toRelativePath(markerName))) {
      throw SharedLocation.createMarkerFailure(this, markerName);
    }
  }

  private boolean createFile(SecureDirectoryStream<Path> handle, Path file, byte[] contents)
      throws IOException {
    for (Path subdirectory : listParents(file)) {
      try {
        Files.createDirectory(directory.resolve(subdirectory));
      } catch (FileAlreadyExistsException _) {
        // An earlier object has created it.
      }
    }
    Path temporaryFile = Path.of(file + "." + UUID.randomUUID() + ".tmp");
    try {
      try (FileChannel channel =
          openFile(
              handle, temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        new ByteArrayInputStream(contents).transferTo(Channels.newOutputStream(channel));
        channel.force(true);
      }
      // If the location is emptied after this check, the temporary file is deleted with it.
      checkMarker(handle);
      // No other file system has the temporary file, so these paths lead to the handle or fail.
      if (isShared) {
        Files.createLink(directory.resolve(file), directory.resolve(temporaryFile));
      } else {
        Files.move(directory.resolve(temporaryFile), directory.resolve(file));
      }
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    } finally {
      if (hasFile(handle, temporaryFile)) {
        handle.deleteFile(temporaryFile);
      }
    }
  }

  /** Makes the name of {@code file} durable, and those of its parents within the location. */
  private static void syncDirectories(SecureDirectoryStream<Path> handle, Path file)
      throws IOException {
    List<Path> parents = listParents(file);
    parents.addFirst(CURRENT_DIRECTORY);
    for (Path parent : parents.reversed()) {
      try (FileChannel channel = openFile(handle, parent)) {
        channel.force(true);
      }
    }
  }

  /** Returns the directories of a relative path, outermost first. */
  private static List<Path> listParents(Path file) {
    List<Path> parents = new ArrayList<>();
    for (Path parent = file.getParent(); parent != null; parent = parent.getParent()) {
      parents.addFirst(parent);
    }
    return parents;
  }

  private static FileChannel openFile(
      SecureDirectoryStream<Path> handle, Path file, OpenOption... options) throws IOException {
    return (FileChannel) handle.newByteChannel(file, Set.of(options));
  }

  private static long readSize(SecureDirectoryStream<Path> handle, Path file) throws IOException {
    return handle.getFileAttributeView(file, BasicFileAttributeView.class).readAttributes().size();
  }

  private static boolean hasFile(SecureDirectoryStream<Path> handle, Path file) throws IOException {
    try {
      return readSize(handle, file) >= 0;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static Path toRelativePath(String name) {
    return name.isEmpty() ? CURRENT_DIRECTORY : Path.of(ObjectStore.checkName(name));
  }

  private StoreException createFailure(Exception cause) {
    return new StoreException(
        StoreException.Code.UNAVAILABLE, "cannot access %s: %s".formatted(directory, cause));
  }
}
