# A replayed load wrote its audit line twice

**Found by.** An independent tester of the fixes of loads (a model).

**How it showed.** A loader that reported a committed load again, under another name or to another node, caused a second `action=load` line for the same snapshot.

**Cause.** Any node resumes the load that a loader reports, and it logged every successful outcome, also one that it had only looked up.

**Fix.** Only a group that has submitted the load logs `load`; any other logs `load-outcome`. Logging nothing would leave no line if the submitting node fails just after the commit.

**Cost.** None. Before cluster version 5 a replay is submitted, and so still logs `load`, as do two nodes that both submit a load during a failover.

**Test.** `RestrictedLoaderTest.logsWhatALoadChangedAndNotWhatItsLoaderClaims`.
