package org.nunatak.clustersimulation;

/** The checkers to which clients report. */
record Checkers(
    SnapshotContents snapshotContents,
    MonotonicSnapshots monotonicSnapshots,
    StableTimes stableTimes,
    UniqueTermIds uniqueTermIds,
    TruthfulOutcomes truthfulOutcomes,
    RetractionConflicts retractionConflicts,
    SerializableUpdates serializableUpdates,
    MinorityRefusal minorityRefusal,
    NoInternalErrors noInternalErrors,
    SafeReconfiguration safeReconfiguration,
    RetainedData retainedData) {
  static Checkers create(RunContext context) {
    return new Checkers(
        new SnapshotContents(context),
        new MonotonicSnapshots(context.recorder()),
        new StableTimes(context),
        new UniqueTermIds(context.recorder()),
        new TruthfulOutcomes(context),
        new RetractionConflicts(context),
        new SerializableUpdates(context),
        new MinorityRefusal(context),
        new NoInternalErrors(context),
        new SafeReconfiguration(context.recorder()),
        new RetainedData(context));
  }

  /** Creates these checkers, and starts those that watch the cluster by themselves. */
  static Checkers start(RunContext context) {
    new SingleLog(context).startPolling();
    context
        .cluster()
        .addSubmissionListener(
            new DurableAcknowledgements(context, DurableAcknowledgements.SAMPLED_COMMIT_FRACTION));
    KeptStagedData keptStagedData = new KeptStagedData(context);
    context.cluster().addSubmissionListener(keptStagedData);
    context.history().addRecordListener(keptStagedData::checkRecord);
    Checkers checkers = create(context);
    context.history().addStateListener(checkers.safeReconfiguration);
    context
        .history()
        .addTermListener(
            (terms, ids) -> checkers.uniqueTermIds.checkMappings("the log", terms, ids));
    context.history().addChangeListener(checkers.truthfulOutcomes);
    context.history().addChangeListener(checkers.retractionConflicts);
    context.history().addChangeListener(checkers.serializableUpdates);
    context.cluster().addSubmissionListener(checkers.retractionConflicts);
    context.cluster().addSubmissionListener(checkers.retainedData);
    context.cluster().setHaltListener(checkers.noInternalErrors::checkHalt);
    return checkers;
  }
}
