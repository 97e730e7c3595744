package org.nunatak.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileDisk;
import org.nunatak.runtime.FileStamp;
import org.nunatak.runtime.MappedFile;

/**
 * A directory in which what root creates gets the owner of another file. That happens before the
 * first write, because the log takes a later change of the owner for a restored copy.
 */
final class OwnerPreservingDisk implements Disk {
  private static final Integer ROOT_USER_ID = 0;

  private final Path directory;
  private final Disk disk;
  private final Path ownerSource;

  /** Opens the existing {@code directory}. New files get the owner of {@code ownerSource}. */
  OwnerPreservingDisk(Path directory, Path ownerSource) {
    this.directory = directory;
    this.ownerSource = ownerSource;
    disk = new FileDisk(directory);
  }

  @Override
  public Disk openDirectory(String name) {
    if (!disk.exists(name)) {
      disk.openDirectory(name);
      assignOwner(name);
    }
    return new OwnerPreservingDisk(directory.resolve(name), ownerSource);
  }

  @Override
  public DiskFile openFile(String name) {
    disk.openFile(name).close();
    assignOwner(name);
    return disk.openFile(name);
  }

  @Override
  public DiskFile openFileForReading(String name) {
    return disk.openFileForReading(name);
  }

  @Override
  public MappedFile mapFile(String name) {
    return disk.mapFile(name);
  }

  @Override
  public boolean exists(String name) {
    return disk.exists(name);
  }

  @Override
  public FileStamp getStamp(String name) {
    return disk.getStamp(name);
  }

  @Override
  public List<String> listNames() {
    return disk.listNames();
  }

  @Override
  public void rename(String sourceName, String targetName) {
    disk.rename(sourceName, targetName);
  }

  @Override
  public void delete(String name) {
    disk.delete(name);
  }

  @Override
  public void syncDirectory() {
    disk.syncDirectory();
  }

  @Override
  public long getUsableBytes() {
    return disk.getUsableBytes();
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  void assignOwner(String name) {
    Path path = directory.resolve(name);
    try {
      Map<String, Object> owner = Files.readAttributes(ownerSource, "unix:uid,gid");
      if (!ROOT_USER_ID.equals(owner.get("uid"))
          && ROOT_USER_ID.equals(Files.getAttribute(path, "unix:uid", LinkOption.NOFOLLOW_LINKS))) {
        for (Map.Entry<String, Object> attribute : owner.entrySet()) {
          Files.setAttribute(
              path, "unix:" + attribute.getKey(), attribute.getValue(), LinkOption.NOFOLLOW_LINKS);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
