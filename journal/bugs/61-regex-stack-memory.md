# Bug 61: Regular expressions took the process to three times its memory

**Found by** an independent tester of limits (a model).

**How it showed.** 16 clients ran `REGEX(?sequence, "^(A|C|G|T)+$")` on 150,000 bases. A node with `--memory 1g` grew to 2,305 MiB.

**Cause.** A match that overflowed its stack was repeated on a new thread with a stack of 64 MiB, and nothing limited those threads.

**Fix.** `MatcherStacks` grants such stacks from 64 MiB per process, or 1/64 of the heap if that is more. A match tries 8 MiB first, so that
moderately deep ones still run in parallel, and its wait ends at its deadline. The other users of `DeepStack` are unchanged: by
reading, their depth grows with a text or a plan for which the request has reserved heap.

**Cost.** Below a heap of 8 GiB, the deepest matches run one at a time, and a slow one delays all other deep ones until its timeout.

**Test.** `ExpressionLimitsTest.aDeepMatchWaitsWhileOthersHoldAllStacks` failed before the fix.

**Scenario.** `guards-regex-stack-memory` failed on 0.2.0. It passes with a peak of 824 MiB for 32 clients, and so does its control.
