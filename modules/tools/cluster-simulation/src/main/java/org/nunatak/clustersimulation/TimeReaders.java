package org.nunatak.clustersimulation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.nunatak.protocol.LeaderMethods.HistoryEntry;
import org.nunatak.runtime.StoreException;

/** Clients that read the times of commits, and name snapshots by time. */
record TimeReaders(RunContext context, Checkers checkers) {
  private static final int HISTORY_ENTRY_COUNT = 100;

  /** Resolves the time of a recent record, of a node's clock, or of an earlier request. */
  CompletableFuture<Void> resolveRandomTime(Session session) {
    long snapshot = checkers.monotonicSnapshots().getHighestTimestamp();
    long afterPosition = Math.max(0, snapshot - HISTORY_ENTRY_COUNT);
    long clockMillis = session.getMember().getMachine().getEnvironment().getEpochMillis();
    return session
        .call("history", gateway -> gateway.getCommitHistory().readPage(afterPosition, snapshot))
        .thenCompose(page -> {
          checkers.stableTimes().checkEntries(page);
          return resolveTime(session, drawTime(page.entries(), clockMillis));
        });
  }

  private long drawTime(List<HistoryEntry> entries, long clockMillis) {
    List<List<Long>> candidates =
        Stream.of(
                entries.stream().map(entry -> entry.attribution().epochMillis()).toList(),
                List.of(clockMillis),
                checkers.stableTimes().listResolvedTimes())
            .filter(times -> !times.isEmpty())
            .toList();
    return Choices.pick(context.getRandom(), Choices.pick(context.getRandom(), candidates));
  }

  private CompletableFuture<Void> resolveTime(Session session, long epochMillis) {
    return session
        .call("time", gateway -> gateway.getCommitHistory().findSnapshot(epochMillis))
        .thenAccept(snapshot -> {
          context.recorder().countEvent("time resolved");
          checkers.stableTimes().checkSnapshot(epochMillis, snapshot);
        })
        .exceptionallyCompose(failure ->
            // The simulated clocks differ by days, so many times are in the cluster's future.
            StoreException.from(failure).getCode() == StoreException.Code.INVALID_INPUT
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(failure));
  }
}
