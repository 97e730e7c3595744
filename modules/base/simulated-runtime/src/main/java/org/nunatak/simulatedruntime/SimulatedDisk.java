package org.nunatak.simulatedruntime;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.DiskFile;
import org.nunatak.runtime.FileStamp;

/** An in-memory disk that keeps only what {@link Disk} promises, with injectable faults. */
public final class SimulatedDisk extends SimulatedDirectory {
  public SimulatedDisk(long seed) {
    super(new DiskDevice(seed), List.of());
  }

  /**
   * Loses power and regains it. Unsynced writes are dropped, kept, cut short or kept in part, each
   * unsynced directory change is kept or dropped, and open files become invalid.
   */
  public void crash() {
    synchronized (device) {
      device.root.crash(device.random);
      device.generation++;
      device.hasPower = true;
      device.operationsUntilPowerLoss = Long.MAX_VALUE;
    }
  }

  /**
   * Loses power after {@code operationCount} more writes, syncs or directory changes, which may be
   * in the middle of a task. Operations then throw {@link PowerLossError} until {@link #crash} or
   * the node's restart, and a node that owns the disk stops.
   */
  public void schedulePowerLoss(long operationCount) {
    synchronized (device) {
      device.operationsUntilPowerLoss = operationCount;
    }
  }

  /** Deletes everything. */
  public void wipe() {
    restoreFrom(new SimulatedDisk(0));
  }

  /** Returns an independent disk with the current contents. */
  public SimulatedDisk copy() {
    synchronized (device) {
      SimulatedDisk copy = new SimulatedDisk(device.random.nextLong());
      copy.restoreFrom(this);
      return copy;
    }
  }

  /** Returns an independent disk with only the synced contents: the worst case of a power loss. */
  public SimulatedDisk copyDurable() {
    synchronized (device) {
      SimulatedDisk copy = new SimulatedDisk(0);
      copy.device.root.copyFrom(device.root.copyDurable());
      return copy;
    }
  }

  /** Replaces the contents with those of {@code source}, as in a rollback to a backup. */
  public void restoreFrom(SimulatedDisk source) {
    synchronized (device) {
      device.root.copyFrom(source.device.root);
      crash();
    }
  }

  /**
   * Like {@link #restoreFrom}, but the files that exist keep their inodes, as with {@code rsync -a
   * --inplace --delete}.
   */
  public void restoreInPlace(SimulatedDisk source) {
    Map<String, FileStamp> stamps = listStamps();
    restoreFrom(source);
    setStamps(stamps);
    changeAttributes();
  }

  /** Advances the change time of each file, as {@code chmod -R} does. */
  public void changeAttributes() {
    listFiles().values().forEach(FileInode::changeAttributes);
  }

  /**
   * Returns an action that resets the disk to its current contents together with their inode
   * numbers and change times, as the rollback of a block device or a virtual machine does.
   */
  public Runnable takeDeviceSnapshot() {
    SimulatedDisk contents = copy();
    Map<String, FileStamp> stamps = listStamps();
    return () -> {
      restoreFrom(contents);
      setStamps(stamps);
    };
  }

  /** Replaces the contents and the stamps with those of {@code source}, as a cloned device has. */
  public void cloneDeviceFrom(SimulatedDisk source) {
    restoreFrom(source.copy());
    setStamps(source.listStamps());
  }

  /** Returns the sizes of all files by their slash-separated paths. */
  public Map<String, Long> getFileSizes() {
    synchronized (device) {
      Map<String, Long> sizes = new TreeMap<>();
      listFiles().forEach((path, file) -> sizes.put(path, file.getSize()));
      return sizes;
    }
  }

  /** Flips one bit of the byte at {@code offset} of the file at {@code path}. */
  public void corruptByte(String path, long offset) {
    synchronized (device) {
      requireNonNull(listFiles().get(path), path)
          .flipBit(Math.toIntExact(offset), device.random.nextInt(Byte.SIZE));
    }
  }

  /** Durably deletes the file or directory at {@code path}. */
  public void deletePath(String path) {
    Disk parent = openParent(path);
    parent.delete(getFileName(path));
    parent.syncDirectory();
  }

  /** Durably cuts the file at {@code path} to {@code size}. */
  public void truncateFile(String path, long size) {
    try (DiskFile file = openParent(path).openFile(getFileName(path))) {
      file.truncate(size);
      file.sync();
    }
  }

  /** Returns the contents of the file at {@code path}. */
  public byte[] readFile(String path) {
    synchronized (device) {
      FileInode file = requireNonNull(listFiles().get(path), path);
      byte[] contents = new byte[Math.toIntExact(file.getSize())];
      file.read(0, ByteBuffer.wrap(contents));
      return contents;
    }
  }

  /** Durably replaces the contents of the file at {@code path}, which keeps its inode. */
  public void overwriteFile(String path, byte[] contents) {
    Disk parent = openParent(path);
    try (DiskFile file = parent.openFile(getFileName(path))) {
      file.truncate(0);
      file.write(0, ByteBuffer.wrap(contents));
      file.sync();
    }
    parent.syncDirectory();
  }

  /** Returns the offset of the last byte of the file at {@code path} that is not zero, or -1. */
  public int findLastUsedOffset(String path) {
    byte[] contents = readFile(path);
    int offset = contents.length - 1;
    while (offset >= 0 && contents[offset] == 0) {
      offset--;
    }
    return offset;
  }

  /** Writes the file at {@code path} back, as the operating system may do at any time. */
  public void syncFile(String path) {
    synchronized (device) {
      requireNonNull(listFiles().get(path), path).sync();
    }
  }

  /**
   * Makes writes fail, after a partial write, once the files would exceed {@code capacityBytes}.
   */
  public void setCapacityBytes(long capacityBytes) {
    synchronized (device) {
      device.capacityBytes = capacityBytes;
    }
  }

  /** Makes the next {@code syncCount} file syncs fail. Their writes never become durable. */
  public void failNextSyncs(int syncCount) {
    synchronized (device) {
      device.failingSyncCount = syncCount;
    }
  }

  public long getUsedBytes() {
    synchronized (device) {
      return device.root.getSize();
    }
  }

  void setPowerLossListener(Runnable listener) {
    device.powerLossListener = listener;
  }

  void prepareRestart() {
    device.generation++;
    if (!device.hasPower) {
      crash();
    }
  }

  private Map<String, FileStamp> listStamps() {
    Map<String, FileStamp> stamps = new TreeMap<>();
    listFiles().forEach((path, file) -> stamps.put(path, file.getStamp(device.random)));
    return stamps;
  }

  private void setStamps(Map<String, FileStamp> stamps) {
    listFiles()
        .forEach((path, file) -> Optional.ofNullable(stamps.get(path)).ifPresent(file::setStamp));
  }

  private Disk openParent(String path) {
    List<String> names = List.of(path.split("/", -1));
    return new SimulatedDirectory(device, names.subList(0, names.size() - 1));
  }

  private static String getFileName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private Map<String, FileInode> listFiles() {
    Map<String, FileInode> files = new TreeMap<>();
    collectFiles("", device.root, files);
    return files;
  }

  private static void collectFiles(
      String prefix, DirectoryInode directory, Map<String, FileInode> files) {
    directory
        .getEntries()
        .forEach((name, inode) -> {
          switch (inode) {
            case FileInode file -> files.put(prefix + name, file);
            case DirectoryInode subdirectory ->
                collectFiles(prefix + name + "/", subdirectory, files);
          }
        });
  }
}
