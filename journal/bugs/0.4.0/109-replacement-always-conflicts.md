# A large replacement failed every time beside steady edits (open in part)

**Found by.** The project's own records, and reproduced by an independent tester of loads (a model).

**How it showed.** While a client changed one statement 20 times a second, `load --replace` of 6 million statements on one core failed twice with a conflict.

**Cause.** The only remedy for a conflict was a second attempt that held the graph's writers. That hold ends after 10 s, and reading, staging and merging the graph take time by its size.

| Option | Verdict |
|---|---|
| Hold the writers until the load commits | The graph would take no writes for as long as a nightly load runs |
| A commit that undoes the edits, and the publication as the next record | The snapshot between them is readable, and a new leader may keep only the first, which loses acknowledged edits |
| Stage the correction, and extend the seal | Scattered edits make the replicas merge every file again, under the hold. All seals of a load must also have the same segments |
| Put the correction into the `Publish` record | Chosen. Its cost follows the edits |

**Fix.** A sealed replacement has a row for each statement that differs from its base snapshot, and every other statement of its graphs must end as it was at that snapshot. So the correction
is the inverse of the net changes since then, without the statements for which the load has a row. The first draft asked for each changed statement whether the input has it, which needs the unpublished run; the inverse needs only the two reads that SHACL already had.
After a collision, `ReplacementRebaser` computes it in each validation from the changes since the previous one. If edits overtake a validation, the existing reservation holds them for the next, which is short.
The rebased load depends on its whole graphs and reports the last validated position as its base, so it equals a replacement that ran alone at its timestamp. This also serves joined loaders and pipes without a copy, which cannot start again.

SHACL cannot validate the load on the current data plus the correction: its validation catches up with the log, and would see the next edit without its inverse. It validates the replaced graphs at the base snapshot instead, and ignores their later changes.
That relies on a conforming base, so a load whose bindings are newer starts again.

**Cost.** A `Publish` record can hold 50,000 statements, and every node receives all of it. It needs cluster version 5. The reported number of retractions includes statements that an edit had also retracted.

**Still open.** Above 50,000 statements, the second attempt remains, with its limit of 10 s: `large_replacement_conflict`.
A larger correction would have to be a second staged load in the same record, which replicas, read copies and recoveries would all have to treat as one.

Joined loaders that have read different snapshots get neither a correction nor a second attempt, so one conflicting edit fails the load: `joined_replacement_conflict`.
Nothing holds their common snapshot until a replacing loader opens it. If it is collected by then, each reads the current one. The test pauses two loaders for longer than `retention`.

**Test.** `ReplacementRebaseTest`. `BulkLoadTest.aReplacementStartsAgainIfTheEditsExceedItsCorrection` covers the second attempt.
