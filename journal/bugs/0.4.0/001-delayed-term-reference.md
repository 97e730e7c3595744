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

The log does not say whether the late reference had any term left to mint, as it lists only the skipped ones. But a batch that no replica has applied has shown its IDs to nobody, so it can count as
empty unless a later record depends on them. A replica whose gap lasts asks the leader (`LostBatchServer`), which checks that

- every replica of the range has missed the batch, and an earlier leader ordered it, so that no prediction of IDs counts it any more;
- no later batch in the log leaves room for its IDs, and no later commit uses one;
- no load is open or was published since, because the log lacks their statements.

The replica then mints the later batches from the log, and the others copy from it. The log is still there, since it is kept for a majority of every range. `LostBatchTest` shows both outcomes; without the repair its cluster does not settle.

Otherwise `recover` returns to the position before the gap. By the code, that loses an acknowledged commit only if the reference named some lexicon ranges, and a later commit used no term of them. That was not tried.
A range whose replicas all have a gap now shows in the leader's log and in `/status`.
