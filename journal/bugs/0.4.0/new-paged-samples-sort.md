# Two SAMPLEs in a paged query sorted the whole join

**Found by.** An independent reviewer of the fixes (a model). It was a regression of the fix of bug 27, and was never released.

**How it showed.** A top-10 query with two `SAMPLE`s over a star of three properties got 504 after 20 s. Without its `LIMIT` it took 0.6 s.

**Cause.** So that both samples come from one row, the grouping sorted its input, here 45 million rows. That also ruled out eager and
partial aggregation.

**Attempts.** Letting every `SAMPLE` take its least value was rejected without a trial: it can pair one row's latitude with another's longitude.

**Fix.** `SlotCorrelation` finds whether anything but the grouping's keys connects the sampled variables. If not, each group has all
combinations of their values, so the least values are in one row, and there is no sort.

That first fix left a variant with two `SAMPLE`s of one variable at 504. For connected variables, `EagerAggregation.groupBeforeSort` now
aggregates the rows with equal samples first, and sorts only those partial groups. A `DISTINCT` aggregate that is not connected to the samples is
computed in each partial group. One that is connected adds its argument to their keys.

**Cost.** One more grouping where the samples are connected. Not measured. A grouping over a sorted subquery, or with a `GROUP_CONCAT` without
`DISTINCT` beside another such aggregate, still sorts its input.

**Test.** `DeterministicAggregateTest.onlyCorrelatedSamplesSortTheirInput`, which failed without the fix, and `correlatedSamplesSortPartialGroups`,
which compares 30 queries with their unpaged forms.
