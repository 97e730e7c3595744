# A loader discarded valid input after a fork of the timeline

**Found by.** An independent tester of loads and jobs (a model). It was a regression of [another fix](new-load-across-timeline-fork.md).

**How it showed.** Two nodes of three restarted. A replacement from a pipe without a spool failed, although its only session was on the third.
The tester also found that the documentation promised a load to continue after `recover`. It fails, since the cluster has a new ID; the sentence was corrected.

**Cause.** A leader forks the timeline whenever it cannot exclude a full stop, and the loader took every fork to have abandoned its term IDs.

**Attempts.** Two fixes were rejected without a trial. A timestamp after each part cannot vouch for the parts that are in flight at the fork.
One surviving session proves too little: its node may have been behind those that supplied other IDs.

**Fix.** The loader records which sessions have supplied its term IDs, its snapshot and its retractions. It keeps its input if each of them still exists, on a node that serves the new timeline.
That relies on [the lineage](../../lineage.md): a process that has applied or read an abandoned entry does not serve the new history.

**Cost.** Two requests for each such session after a fork. If one is lost, all input is sent again, as before.
So is that of a restricted user's replacement with blank nodes, whose quads are sealed for one offset; by its code, 0.4.0 refuses those with 403.

**Test.** `TimelineForkTest.aReplacementSendsItsInputOnceIfItsSessionOutlastsTheFork` failed without the fix. The other test of that class covers lost sessions.
