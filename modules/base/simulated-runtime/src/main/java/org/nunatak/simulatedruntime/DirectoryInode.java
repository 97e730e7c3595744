package org.nunatak.simulatedruntime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The entries of a simulated directory. */
final class DirectoryInode implements Inode {
  /** Atomically removes {@code removedName} and binds {@code addedName}; either may be absent. */
  private record Change(@Nullable String removedName, @Nullable String addedName, Inode inode) {
    void applyTo(Map<String, Inode> entries) {
      if (removedName != null) {
        entries.remove(removedName, inode);
      }
      if (addedName != null) {
        entries.put(addedName, inode);
      }
    }
  }

  private final NavigableMap<String, Inode> visible = new TreeMap<>();
  private final NavigableMap<String, Inode> durable = new TreeMap<>();
  private final List<Change> unsyncedChanges = new ArrayList<>();

  NavigableMap<String, Inode> getEntries() {
    return Collections.unmodifiableNavigableMap(visible);
  }

  void changeEntry(@Nullable String removedName, @Nullable String addedName, Inode inode) {
    Change change = new Change(removedName, addedName, inode);
    change.applyTo(visible);
    unsyncedChanges.add(change);
  }

  void sync() {
    unsyncedChanges.forEach(change -> change.applyTo(durable));
    unsyncedChanges.clear();
  }

  /** Durably replaces all entries with copies of those of {@code source}. */
  void copyFrom(DirectoryInode source) {
    unsyncedChanges.clear();
    visible.clear();
    durable.clear();
    source.visible.forEach((name, inode) -> changeEntry(null, name, inode.copy()));
    sync();
  }

  @Override
  public void crash(RandomGenerator random) {
    unsyncedChanges.removeIf(change -> random.nextBoolean());
    sync();
    visible.clear();
    visible.putAll(durable);
    visible.values().forEach(inode -> inode.crash(random));
  }

  @Override
  public DirectoryInode copy() {
    DirectoryInode copy = new DirectoryInode();
    copy.copyFrom(this);
    return copy;
  }

  @Override
  public DirectoryInode copyDurable() {
    DirectoryInode copy = new DirectoryInode();
    durable.forEach((name, inode) -> copy.changeEntry(null, name, inode.copyDurable()));
    copy.sync();
    return copy;
  }

  @Override
  public long getSize() {
    return visible.values().stream().mapToLong(Inode::getSize).sum();
  }
}
