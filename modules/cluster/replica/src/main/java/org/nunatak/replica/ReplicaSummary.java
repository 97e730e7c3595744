package org.nunatak.replica;

import java.util.List;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.Gap;
import org.nunatak.runtime.Disk;
import org.nunatak.runtime.Environment;

/** What the files of a stopped storage node hold: its ranges in {@code metadata}, but for gaps. */
public record ReplicaSummary(long position, long hash, ClusterMetadata metadata, List<Gap> gaps) {
  /** Recovers the files in {@code directory}. Fails on damage instead of starting a repair. */
  public static ReplicaSummary read(
      Environment environment, Disk directory, long nodeId, long memoryBytes) {
    try (ReplicaStorage storage =
        ReplicaStorage.open(environment, directory, nodeId, false, memoryBytes, memoryBytes)) {
      AppliedState state = storage.applier.getState();
      return new ReplicaSummary(
          state.position(), state.hash(), state.cluster().getMetadata(), state.coverage().gaps());
    }
  }
}
