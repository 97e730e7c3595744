package org.nunatak.node;

import static java.util.Objects.requireNonNull;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nunatak.runtime.CorruptDataException;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.lifecycle.DirectoryEvidence;
import org.nunatak.runtime.lifecycle.DirectoryEvidence.Contents;
import org.nunatak.runtime.lifecycle.NodeStateFile;

/** Reads a data directory before its store is opened. It changes and decides nothing. */
final class DirectoryInspector {
  private final Set<NodeStateFile.Flag> flags;
  private final Contents contents;
  private @Nullable NodeIdentity identity;
  private @Nullable CorruptDataException damage;

  DirectoryInspector(Disk disk) {
    flags = NodeStateFile.readFlags(disk);
    contents = readContents(disk);
  }

  /** {@code hasJoinPeers} is whether the settings let a node without an identity find a cluster. */
  DirectoryEvidence createEvidence(boolean hasJoinPeers) {
    return new DirectoryEvidence(
        contents, flags, identity == null ? hasJoinPeers : !identity.knownPeers().isEmpty());
  }

  /** Returns null if the identity file is missing or damaged. */
  @Nullable NodeIdentity getIdentity() {
    return identity;
  }

  /** Describes the missing identity or store. One of them must be missing. */
  CorruptDataException getDamage() {
    return requireNonNull(damage);
  }

  private Contents readContents(Disk disk) {
    try {
      identity = NodeIdentity.read(disk);
    } catch (CorruptDataException failure) {
      damage = failure;
      return Contents.NO_IDENTITY;
    }
    if (identity == null) {
      if (NodeIdentity.listStoreDirectories(disk).isEmpty()) {
        return Contents.EMPTY;
      }
      damage = new CorruptDataException("the data directory has a store but no identity file");
      return Contents.NO_IDENTITY;
    }
    String storeName = identity.getStoreDirectoryName();
    if (identity.isFounding() || disk.exists(storeName)) {
      return Contents.COMPLETE;
    }
    damage = new CorruptDataException("the directory %s is missing".formatted(storeName));
    return Contents.NO_STORE;
  }
}
