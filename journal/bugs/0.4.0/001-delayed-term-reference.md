# Bug 1: A late reference to staged terms disabled the lexicon

**Found by** two independent testers, of staging and of commits (models).

**How it showed.** After one pause and a partition of 7 s during an upload, every write of a new term got 503, also after a restart of all nodes. `/health` stayed 200, and no node logged a warning.

**Cause.** The first reference was delayed on a closed connection. The leader refused its repetition, because the sender had missed another batch, and the sender discarded the staged terms.
That refusal was temporary, so the leader ordered the first copy when it arrived. No replica had the batch, so all opened a gap, and none was left as a source.

**Fix.** The leader logs an `Abort` for a reference that it refuses, which each later copy finds. That needs no new format, and also protects a sender of 0.4.0.
Before cluster version 5 the leader words it as the old refusal. After that answer, which a leader of 0.4.0 gives too, a new sender discards the terms only if no attempt is unanswered.
Keeping the terms in that case was the suggested fix. Alone it would hold them until the watermark passes, and would not protect an old sender. Resetting abandoned connections was not tried, as it only narrows the window.

If a leader of 0.4.0 takes over before a sender of 0.4.0 has that answer, the repetition gets the abort itself. By the code, that sender fails the upload with 500, commits nothing and keeps the terms until the watermark passes.
Both programs are released, and omitting the abort before version 5 would bring the bug back. This was not run.

**Cost.** One small log entry for each refused reference.

**Test.** `DelayedTermReferenceTest`: without the fix the cluster does not settle. Its first version did not show that, because its retention of 8 s had expired the late copy. Both scenarios failed on 0.4.0, and pass with their controls.

## A cluster that has the gap

The log does not say whether the late reference had any term left to mint, as it lists only the skipped ones. But a batch that no replica has applied has shown its IDs to nobody, so its terms can be
dropped. A replica whose gap lasts asks the leader (`LostBatchServer`), which checks that

- a majority of the range's voters, and every replica whose disk is not lost, has missed the batch, and an earlier leader ordered it, so that no prediction of IDs counts it any more;
- no load is open, and no later commit or load uses one of its IDs. That happens only if replicas served the terms and then lost their write-ahead logs.

The replica then mints the later batches from the log, and the others copy from it. The log is still there, since it is kept for a majority of every range.
A range whose replicas all have a gap now shows in the leader's log and in `/status`.

**The first repair left a loss.** It gave up if the predicted IDs of a later batch counted the lost terms, or if any load was published after the gap, and left those cases to `recover`, which returns to the position before the gap.
But a commit is acknowledged once the ranges of its own terms are durable. In the simulation, a reference named one lexicon range, a later commit was acknowledged at position 23, and the plan of `recover` kept position 20.

| Option | Result |
|---|---|
| Let `recover` keep the gap | Not built: the new cluster would need the same repair |
| Fill the skipped IDs with padding terms | Chosen. Each depends only on its ID, so replicas that repair at once agree |
| Ignore later loads, which cannot have been acknowledged | Rejected: they are visible, and after lost write-ahead logs their IDs would get other terms |
| Let one replica of each SPO range search the versions after the gap for lost IDs | Chosen. The leader reads the log again afterwards, or each commit during the search would void its result |

**Limits.** The repair waits for an absent replica, which may have applied the batch, until an empty node has taken its address. `recover` is unchanged: it still returns to the position before a gap, and is needed only if a majority of the range is gone too.

**Test.** `LostBatchTest`. Without the padding or the search, the clusters of `keepsALaterCommitIfLaterIdsCountTheLostTerms` and `theLexiconReturnsAfterALoadOfKnownTerms` do not settle; nor did one with a replaced replica.
The first replaces `theGapStaysIfLaterIdsCountTheLostTerms`, which expected the outage.
On real processes, a cluster of 0.4.0 that the scenario had hit served again after a rolling upgrade.
