package org.nunatak.protocol;

import java.util.Map;

/**
 * What one node has done as the leader since its process started.
 *
 * @param electionCountsByCause the elections that it won, with an entry for every cause
 * @param planCount the rounds of placement that started an action
 * @param relayChangeCount how often it changed the set of relays
 */
public record ControlPlaneStatistics(
    Map<String, Long> electionCountsByCause, long planCount, long relayChangeCount) {}
