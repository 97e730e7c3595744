package org.nunatak.simulatedruntime;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileStamp;
import org.nunatak.runtime.MappedFile;

/** A directory of a simulated disk, found by its path so that it outlives crashes and rollbacks. */
class SimulatedDirectory implements Disk {
  final DiskDevice device;
  private final List<String> path;

  SimulatedDirectory(DiskDevice device, List<String> path) {
    this.device = device;
    this.path = path;
  }

  @Override
  public Disk openDirectory(String name) {
    synchronized (device) {
      if (!exists(name)) {
        device.beginMutation();
        findDirectory().changeEntry(null, name, new DirectoryInode());
        findDirectory().sync();
      }
      return new SimulatedDirectory(device, Stream.concat(path.stream(), Stream.of(name)).toList());
    }
  }

  @Override
  public DiskFile openFile(String name) {
    synchronized (device) {
      if (!exists(name)) {
        device.beginMutation();
        findDirectory().changeEntry(null, name, new FileInode());
      }
      return new SimulatedFile(device, findEntry(findDirectory(), name, FileInode.class), name);
    }
  }

  @Override
  public MappedFile mapFile(String name) {
    synchronized (device) {
      return new CopiedFile(findEntry(findDirectory(), name, FileInode.class).copyToMemory());
    }
  }

  @Override
  public boolean exists(String name) {
    synchronized (device) {
      return findInode(name) != null;
    }
  }

  @Override
  public FileStamp getStamp(String name) {
    synchronized (device) {
      return findEntry(findDirectory(), name, FileInode.class).getStamp(device.random);
    }
  }

  @Override
  public List<String> listNames() {
    synchronized (device) {
      return List.copyOf(findDirectory().getEntries().keySet());
    }
  }

  @Override
  public void rename(String sourceName, String targetName) {
    synchronized (device) {
      device.beginMutation();
      findDirectory()
          .changeEntry(sourceName, targetName, findEntry(findDirectory(), sourceName, Inode.class));
    }
  }

  @Override
  public void delete(String name) {
    synchronized (device) {
      Inode inode = findInode(name);
      if (inode != null) {
        device.beginMutation();
        findDirectory().changeEntry(name, null, inode);
      }
    }
  }

  @Override
  public void syncDirectory() {
    synchronized (device) {
      device.beginMutation();
      findDirectory().sync();
    }
  }

  @Override
  public long getUsableBytes() {
    synchronized (device) {
      return device.getUsableBytes();
    }
  }

  /** Returns null if {@code name} or this directory is absent. */
  private @Nullable Inode findInode(String name) {
    try {
      return findDirectory().getEntries().get(name);
    } catch (UncheckedIOException _) {
      return null;
    }
  }

  private DirectoryInode findDirectory() {
    device.checkPower();
    DirectoryInode directory = device.root;
    for (String name : path) {
      directory = findEntry(directory, name, DirectoryInode.class);
    }
    return directory;
  }

  private static <T extends Inode> T findEntry(
      DirectoryInode directory, String name, Class<T> type) {
    Inode inode = directory.getEntries().get(name);
    if (!type.isInstance(inode)) {
      throw new UncheckedIOException(new NoSuchFileException(name));
    }
    return type.cast(inode);
  }

  private static final class CopiedFile implements MappedFile {
    private volatile @Nullable MemorySegment memory;

    CopiedFile(MemorySegment memory) {
      this.memory = memory;
    }

    @Override
    public MemorySegment getMemory() {
      return requireNonNull(memory, "the mapping is closed");
    }

    /** Makes readers take their prefetching paths. */
    @Override
    public boolean isCacheCold() {
      return true;
    }

    @Override
    public void close() {
      memory = null;
    }
  }
}
