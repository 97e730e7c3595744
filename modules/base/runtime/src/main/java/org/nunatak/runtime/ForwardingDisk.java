package org.nunatak.runtime;

import java.util.List;

/** Passes each call to another disk, for subclasses that change some of them. */
public abstract class ForwardingDisk implements Disk {
  private final Disk delegate;

  protected ForwardingDisk(Disk delegate) {
    this.delegate = delegate;
  }

  @Override
  public Disk openDirectory(String name) {
    return delegate.openDirectory(name);
  }

  @Override
  public DiskFile openFile(String name) {
    return delegate.openFile(name);
  }

  @Override
  public DiskFile openFileForReading(String name) {
    return delegate.openFileForReading(name);
  }

  @Override
  public MappedFile mapFile(String name) {
    return delegate.mapFile(name);
  }

  @Override
  public MappedFile mapFileForRandomAccess(String name) {
    return delegate.mapFileForRandomAccess(name);
  }

  @Override
  public boolean exists(String name) {
    return delegate.exists(name);
  }

  @Override
  public FileStamp getStamp(String name) {
    return delegate.getStamp(name);
  }

  @Override
  public long getFileSize(String name) {
    return delegate.getFileSize(name);
  }

  @Override
  public void scrubDevice(String name, long startOffset, long endOffset) {
    delegate.scrubDevice(name, startOffset, endOffset);
  }

  @Override
  public List<String> listNames() {
    return delegate.listNames();
  }

  @Override
  public void rename(String sourceName, String targetName) {
    delegate.rename(sourceName, targetName);
  }

  @Override
  public void delete(String name) {
    delegate.delete(name);
  }

  @Override
  public void syncDirectory() {
    delegate.syncDirectory();
  }

  @Override
  public long getUsableBytes() {
    return delegate.getUsableBytes();
  }

  @Override
  public boolean isStalled() {
    return delegate.isStalled();
  }

  @Override
  public DiskSpeed getSpeed() {
    return delegate.getSpeed();
  }

  @Override
  public String toString() {
    return delegate.toString();
  }
}
