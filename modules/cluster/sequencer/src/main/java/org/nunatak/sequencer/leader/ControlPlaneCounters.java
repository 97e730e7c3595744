package org.nunatak.sequencer.leader;

import com.google.common.util.concurrent.AtomicLongMap;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.nunatak.log.ElectionCause;
import org.nunatak.protocol.ControlPlaneStatistics;

/** Counts the {@link ControlPlaneStatistics} over all leaderships of a node. Thread-safe. */
public final class ControlPlaneCounters {
  private final AtomicLongMap<ElectionCause> electionCounts = AtomicLongMap.create();
  private final AtomicLong planCount = new AtomicLong();
  private final AtomicLong relayChangeCount = new AtomicLong();

  public void recordElection(ElectionCause cause) {
    electionCounts.incrementAndGet(cause);
  }

  public void recordPlan() {
    planCount.incrementAndGet();
  }

  public void recordRelayChange() {
    relayChangeCount.incrementAndGet();
  }

  public ControlPlaneStatistics getStatistics() {
    return new ControlPlaneStatistics(
        Arrays.stream(ElectionCause.values())
            .collect(Collectors.toUnmodifiableMap(ElectionCause::getLabel, electionCounts::get)),
        planCount.get(),
        relayChangeCount.get());
  }
}
