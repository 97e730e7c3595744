package org.nunatak.protocol;

/**
 * The number of relays that the leader serves, and the mean number of unsuspected members that each
 * relay serves.
 */
public record RelayFanOut(int relayCount, int memberCount) {
  public static RelayFanOut of(ClusterState state, int relayCount, int suspectCount) {
    int servedCount =
        state.getNodes().size() - state.getLogVoters().size() - relayCount - suspectCount;
    return new RelayFanOut(relayCount, relayCount == 0 ? 0 : Math.max(0, servedCount) / relayCount);
  }
}
