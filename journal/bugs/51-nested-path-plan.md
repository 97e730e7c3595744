# Bug 51: A short query with nested paths ended a node

**Found by** an independent tester of limits (a model).

**How it showed.** `ASK { :a (:q|(:q|... :p)+)+ ?o }`, nested 25 deep, ignored `timeout=3` and ended in `OutOfMemoryError`.

**Cause.** A closure has a pipeline for each direction, so each level doubles the steps. The search shares its partial plans and
was cheap. The steps were charged only after all were built, and then only those of the preferred direction.

**Fix.** `PartialPlan` charges the query's memory and checks the deadline before it creates each step, whichever operator repeats
a pipeline. A query that runs a plan of more than 64 KiB reserves it until its end, since many can hold such plans at once.

**Not built.** Sharing one pipeline among closures would make the plan linear, but steps are mutable and are identified by
reference in profiles and stages.

**Cost.** Such a query gets 413. Planning reads the clock once more per step; runs of cached small plans are unchanged.

**Test.** `LongRequestTest.refusesNestedClosuresWhosePlanExceedsTheMemoryLimit` ended in `OutOfMemoryError` before the fix.

**Scenario.** `guards-nested-path-plan` failed on 0.2.0, and passes with its control.
