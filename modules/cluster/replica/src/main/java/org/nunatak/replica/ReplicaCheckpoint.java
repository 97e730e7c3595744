package org.nunatak.replica;

import java.util.List;
import org.nunatak.protocol.ClusterMetadata;
import org.nunatak.protocol.ClusterState;
import org.nunatak.protocol.Gap;
import org.nunatak.runtime.Codec;
import org.nunatak.runtime.Codecs;

/**
 * The replica's own state in a {@link SavedCheckpoint}.
 *
 * @param walFileNumber the first write-ahead log file to replay
 */
record ReplicaCheckpoint(
    long position,
    long hash,
    ClusterMetadata metadata,
    List<Gap> gaps,
    List<ReplicaMethods.StagedTerms> stagedTerms,
    long walFileNumber) {

  static final Codec<ReplicaCheckpoint> CODEC = Codecs.of(ReplicaCheckpoint.class);

  static final ReplicaCheckpoint INITIAL =
      new ReplicaCheckpoint(0, 0, ClusterState.EMPTY.getMetadata(), List.of(), List.of(), 0);
}
