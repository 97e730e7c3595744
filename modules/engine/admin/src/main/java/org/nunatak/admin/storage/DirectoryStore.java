package org.nunatak.admin.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.DurableFiles;
import org.nunatak.runtime.StoreException;

/** Objects as the files of a directory. */
public final class DirectoryStore implements ObjectStore {
  private final Path directory;
  private final boolean isShared;

  /**
   * Creates nothing before the first object.
   *
   * @param isShared whether other processes may write too, which needs a file system with hard
   *     links
   */
  public DirectoryStore(Path directory, boolean isShared) {
    this.directory = directory;
    this.isShared = isShared;
  }

  @Override
  public boolean createObject(String name, byte[] contents) {
    Path file = resolveName(name);
    Path temporaryFile = Path.of(file + "." + UUID.randomUUID() + ".tmp");
    try {
      DurableFiles.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
      try {
        Files.write(temporaryFile, contents);
        DurableFiles.syncPath(temporaryFile);
        if (isShared) {
          Files.createLink(file, temporaryFile);
        } else {
          Files.move(temporaryFile, file);
        }
        return true;
      } catch (FileAlreadyExistsException _) {
        return false;
      } finally {
        Files.deleteIfExists(temporaryFile);
        DurableFiles.syncParent(file);
      }
    } catch (IOException failure) {
      throw createFailure(failure);
    }
  }

  @Override
  public byte @Nullable [] readObject(String name) {
    try {
      return Files.readAllBytes(resolveName(name));
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException failure) {
      throw createFailure(failure);
    }
  }

  @Override
  public byte[] readRange(String name, long offset, int length) {
    try (FileChannel file = FileChannel.open(resolveName(name))) {
      return Channels.newInputStream(file.position(offset)).readNBytes(length);
    } catch (NoSuchFileException _) {
      return new byte[0];
    } catch (IOException failure) {
      throw createFailure(failure);
    }
  }

  @Override
  public long getSize(String name) {
    try {
      return Files.size(resolveName(name));
    } catch (NoSuchFileException _) {
      return ABSENT;
    } catch (IOException failure) {
      throw createFailure(failure);
    }
  }

  @Override
  public List<String> listNames(String subdirectory) {
    try (Stream<Path> files = Files.list(resolveName(subdirectory))) {
      return files.map(file -> file.getFileName().toString()).toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException failure) {
      throw createFailure(failure);
    }
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  private Path resolveName(String name) {
    return directory.resolve(ObjectStore.checkName(name));
  }

  private StoreException createFailure(IOException cause) {
    return new StoreException(
        StoreException.Code.UNAVAILABLE, "cannot access %s: %s".formatted(directory, cause));
  }
}
