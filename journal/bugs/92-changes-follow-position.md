# Bug 92: `changes --follow` prints no timestamp when a signal ends it

**Found by** an independent tester of clients (a model).

**Symptom.** After Ctrl-C or SIGTERM, standard error was empty.

**Cause.** The line was printed in a `finally` block, which a signal does not run.

**Fix.** A shutdown hook prints it too, and only the first of the two does. It costs nothing.

**Test.** `AdminCommandsTest.exportsFollowsBacksUpAndRestores` failed without the hook.

**Scenario.** `clients-changes-follow-no-position` failed on 0.2.0. It passes, with its control.
