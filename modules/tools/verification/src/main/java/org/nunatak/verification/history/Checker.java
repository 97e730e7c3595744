package org.nunatak.verification.history;

import java.util.List;

/** Checks a history against one guarantee. */
public interface Checker {
  /** Returns a description of each violation. */
  List<String> findViolations(History history);

  static List<Checker> createAll() {
    return List.of(
        new SnapshotContents(),
        new RealTimeOrder(),
        new RetractionConflicts(),
        new SerializableUpdates(),
        new IdempotentRetries(),
        new MinorityRefusesWrites(),
        new DocumentedResponses());
  }
}
