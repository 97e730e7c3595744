# With a failing output, commands exited with the wrong status

**Found by.** An independent tester of the command line (a model).

**How it showed.** With standard output on `/dev/full`, `snapshot create` applied its change and exited with 1, and `update --dry-run` exited with 0.

**Cause.** A list of top-level commands decided, and it lacked those of 0.4.0.

**Fix.** The list is gone. `WriteRequests`, or a command with a local change, records the change in `CommandOutcome` when it is made.

**Cost.** None.

**Test.** `CommandOutcomeTest.aFailingOutputFailsOnlyCommandsWithoutAChange`.
