# Bug 59: A removed token kept working while the users file had an invalid line

**Found by** the project's own records, and reproduced by an independent tester of known issues (a model).

**How it showed.** An operator deleted a user's line and made a mistake in another. The removed token still wrote 10 s later.

**Cause.** `UserFile.reloadIfChanged` kept all previous users if the file was invalid or missing.

**Fix.** A reload takes the valid lines and warns of the first invalid one; an unreadable file has no users. A half-copied file
looks just like a removal, so a token stays valid while one of the last three reads, 500 ms apart, has it. A start with an invalid file still fails.

**Cost.** A file that is missing, unreadable or incomplete for more than a second locks its users out until it is repaired.

**Tests.** `ClusterCredentialsTest.anInvalidLineKeepsNoRemovedTokenValid`, `aMissingFileGrantsNothingUntilItIsBack` and
`aCopyInProgressLocksNobodyOut` failed before the fix.

**Scenario.** `known-users-file-fails-open` failed on 0.2.0, and passes with its control.
