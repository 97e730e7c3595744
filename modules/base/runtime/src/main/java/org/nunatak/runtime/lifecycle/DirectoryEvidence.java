package org.nunatak.runtime.lifecycle;

import java.util.Set;

/**
 * What a data directory shows before its store is opened.
 *
 * @param knowsPeers whether the identity, or without one the join list, names another node
 */
public record DirectoryEvidence(
    Contents contents, Set<NodeStateFile.Flag> flags, boolean knowsPeers) {
  /** The state of the identity file and the store directory. */
  public enum Contents {
    EMPTY,
    /** The identity file is damaged, or is missing beside a store. */
    NO_IDENTITY,
    /** The store that the identity names is missing. */
    NO_STORE,
    COMPLETE
  }
}
