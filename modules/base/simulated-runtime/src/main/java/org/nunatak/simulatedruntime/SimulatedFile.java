package org.nunatak.simulatedruntime;

import java.nio.ByteBuffer;
import org.nunatak.runtime.DiskFile;

/** An open file of a simulated disk. */
final class SimulatedFile implements DiskFile {
  private final DiskDevice device;
  private final FileInode inode;
  private final String name;
  private final int generation;
  private boolean isClosed;

  SimulatedFile(DiskDevice device, FileInode inode, String name) {
    this.device = device;
    this.inode = inode;
    this.name = name;
    generation = device.generation;
  }

  @Override
  public void read(long offset, ByteBuffer target) {
    synchronized (device) {
      checkOpen();
      inode.read(offset, target);
    }
  }

  @Override
  public void write(long offset, ByteBuffer source) {
    synchronized (device) {
      checkOpen();
      device.beginMutation();
      long excessBytes = offset + source.remaining() - inode.getSize() - device.getUsableBytes();
      if (excessBytes > 0) {
        inode.write(
            offset,
            source.slice(source.position(), (int) Math.max(0, source.remaining() - excessBytes)));
        throw DiskDevice.createFailure("no space left on device for " + name);
      }
      inode.write(offset, source);
    }
  }

  @Override
  public long getSize() {
    synchronized (device) {
      checkOpen();
      return inode.getSize();
    }
  }

  @Override
  public int getSectorBytes() {
    return FileInode.SECTOR_BYTES;
  }

  @Override
  public void truncate(long size) {
    synchronized (device) {
      checkOpen();
      device.beginMutation();
      inode.truncate(size);
    }
  }

  @Override
  public void sync() {
    synchronized (device) {
      checkOpen();
      device.beginMutation();
      if (device.failingSyncCount > 0) {
        device.failingSyncCount--;
        inode.discardUnsyncedChanges();
        throw DiskDevice.createFailure("input/output error in fsync of " + name);
      }
      inode.sync();
    }
  }

  @Override
  public void close() {
    synchronized (device) {
      isClosed = true;
    }
  }

  private void checkOpen() {
    device.checkPower();
    if (isClosed || generation != device.generation) {
      throw DiskDevice.createFailure(name + " is closed");
    }
  }
}
