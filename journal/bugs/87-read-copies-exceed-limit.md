# Bug 87: read copies exceeded their limit, filled the disk and blocked a repair

Found by two independent tests (models), of replicas and of follow-up questions.

## Cause

Only the plan knew the budget, and it rested on sizes up to 30 s old. The rows of a load, the gaps of a missed one and lexicon files were fetched without a check.
The leader also saw the copies as used space, although they shrink when a replica arrives.

## Fix

`CopyBudget` admits each fetched piece before it is written. A span that does not fit is dropped, and the sizes are measured again. A node reports the size of its copies as usable.

With that alone, the copies still peaked at 21 MB on a disk of 24 MiB, because a compaction writes its output beside its input. Leaving room for that in the half of the free space was not enough: a rerun had 9.6 MB under a limit of 3 MiB,
since replaced files also stay until the next checkpoint. So both limits now include 32 MiB for compactions, or half of a smaller limit.

A limit of a few MiB was still exceeded by half for some seconds, because the budget counted live rows and not files. `QuotaDisk` now counts the files, and fails a write past
`max-local-copy-size`, which discards the copies. That alone would discard them whenever a full plan is compacted. So fetches and compactions start only if they fit beside the files,
and leave a quarter of the spare room to flushes, which cannot wait. The scenario then peaked at 2.74 MB under a limit of 3 MiB. The half of the free space is admitted in the same way, but has no quota.

Cost: the copies hold up to 32 MiB less. Where the budget is full, a load makes the copies drop and fetch some spans, which are read from the replicas meanwhile, and compactions wait
for the deletion of replaced files. Commits that fill the spare room before a new plan is made discard all copies. Not measured.

## Tests

`CopyBudgetTest`, which allows no byte past the limit. Scenarios `replicas-load-overfills-read-copies` and `followup-read-copies-block-repair`; the second is the only test of the reported space.
