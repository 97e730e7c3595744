# `load --join ""` was accepted

**Found by.** An independent tester of the fixes of the command line (a model).

**How it showed.** With an unset variable as the name, the loader joined the load named by the empty string, and so could commit together with an unrelated one.

**Cause.** The name travels in a request body, so the check of empty parameters did not see it.

**Fix.** `LoadCommand` refuses a blank name.

**Cost.** None.

**Test.** `LoadCommandTest.refusesAnEmptyJoinName`.
