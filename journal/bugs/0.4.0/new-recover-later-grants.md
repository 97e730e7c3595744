# A recovery that rewound applied later grants to earlier data

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A load removed a confidential statement, and a user was then granted that graph. `recover` returned to before the load, and the user read the statement.

**Cause.** That of [bug 50](050-recover-keeps-later-metadata.md), whose first fix kept the latest roles on purpose, so that no revoked grant would return. That was wrong both ways: it also took the roles from the surviving log alone, and so lost a revocation that only a rewound replica had.

**Fix.** The plan keeps the roles of the kept position that are the same in every later state of a survivor, and `recover` names the others. Intersecting members and graphs within a role would keep more, but give roles that nobody has set.

**Cost.** A role that was set after the kept commits must be set again.

**Test.** `SurvivorHistoryTest.aRewindGivesEveryMemberTheRulesAndLoadsOfTheKeptPosition` and `aRevocationThatOnlyARewoundSurvivorHasStaysInForce` failed without the fix. The tester's scenario failed on 0.4.0, and passes.
