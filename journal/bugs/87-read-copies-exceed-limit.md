# Bug 87: read copies exceeded their limit, filled the disk and blocked a repair

Found by two independent tests (models), of replicas and of follow-up questions.

## Cause

Only the plan knew the budget, and it rested on sizes up to 30 s old. The rows of a load, the gaps of a missed one and lexicon files were fetched without a check.
The leader also saw the copies as used space, although they shrink when a replica arrives.

## Fix

`CopyBudget` admits each fetched piece before it is written. A span that does not fit is dropped, and the sizes are measured again. A node reports the size of its copies as usable.

With that alone, the copies still peaked at 21 MB on a disk of 24 MiB, because a compaction writes its output beside its input. Leaving room for that in the half of the free space was not enough: a rerun had 9.6 MB under a limit of 3 MiB,
since replaced files also stay until the next checkpoint. So both limits now include 32 MiB for compactions, or half of a smaller limit. A limit of a few MiB can still be exceeded by half for some seconds. A wrapper that fails any write past the budget would be exact, but would discard all copies whenever a full plan is compacted.

Cost: the copies hold up to 32 MiB less. Where the budget is full, a load makes the copies drop and fetch some spans, which are read from the replicas meanwhile. Not measured.

## Tests

`CopyBudgetTest`. Scenarios `replicas-load-overfills-read-copies` and `followup-read-copies-block-repair`; the second is the only test of the reported space.
