# Smaller bugs and remainders of fixes (open)

Each is in the README's known issues. No fix was attempted beyond what the linked files describe. Each test failed on real processes, and passed with `--control`.

| Bug | Found by (a model) | Cause | Test in `tests/known-issues` |
|---|---|---|---|
| A voter with a gap collects no old versions | An independent tester of liveness | [Bug 86](86-gap-stops-collection.md) | `test_voter_gap_keeps_history` |
| All listed nodes are emptied | The author of the fix of [bug 09](09-second-cluster.md) | Their state is that of a first start | `test_init_on_emptied_seeds` |
