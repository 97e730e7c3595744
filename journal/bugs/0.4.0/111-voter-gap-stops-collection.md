# Bug 111: A voter that copies a missed load collected no old versions (open in part)

**Found by** the project's own records of [an earlier bug](../86-gap-stops-collection.md), and given a scenario by an independent tester of staging and storage (a model).

**How it showed.** A voter that could not finish a copy kept 1.6 MB of history from before the load that it had missed, 20 s after its peers had none.

**Cause.** A gap of a filled replica froze the store's watermark wherever it stood.

**Fix.** The store follows the cluster's watermark up to one position before its earliest gap. That looked unsafe when all replicas have gaps, but it adds no new state:
the log can set that very watermark just before the missed record. The replica whose first gap is the latest is still completed from the single versions of the others, and `recover` can still rewind a survivor to the start of its gap.

**Cost.** Such a survivor can no longer be rewound to a much earlier gap of another one. A complete survivor never could.

**What remains.** Versions from after the gap stay until the copy is durable, and a gap from timestamp 0, as after damage, stops all collection. Peers and `recover` need those versions; the earlier page has the failed attempts to collect them.

**Tests.** `CatchUpTest.aVoterCollectsTheVersionsBeforeItsGap` failed without the fix. `test_voter_gap_keeps_history` now creates its history after the missed load, and so shows the rest.

## The remaining cases

This is an analysis; none of it was built.

**While another voter of the range is incomplete, no fix is safe.** X lacks load 1, which adds a statement. Y lacks load 2, which retracts it. Z has both, and loses its disk.
X must keep the retraction until it has merged Y's versions, or an acknowledged retraction is undone by the loss of one disk. It cannot tell which of its retractions matter without the load that it lacks, so it must keep all.
The same holds for a gap from timestamp 0, since a damaged replica still counts toward the majority of later loads.

**While all other voters are complete, a fix is conceivable.** It needs all of these:

| Part | Without it |
|---|---|
| The leader tells each replica the position through which the other voters of its ranges are complete, and it collects no further | The loss above, for a load that a peer misses later |
| The gap becomes one from timestamp 0, as a learner's does | A copied add outlives its collected retraction |
| The replica keeps the snapshot before its gap like a named one, and stores that position for `recover` | A lone survivor has no complete state |

The second part replaces the copy of one load by a copy of all ranges that it touches, on a node that has already failed to copy the load within `retention`. The range then has two complete copies for longer, to save disk space on the third.
The third part leaves `recover` one position to which it can rewind that survivor. So the fix trades durability for space, and the issue stays open.
