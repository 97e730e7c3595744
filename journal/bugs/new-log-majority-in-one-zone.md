# New bug: One zone of three could hold a majority of the log voters

**Found by** an independent tester of the core (a model), by reading.

**How it showed.** With three nodes in one zone and one in each other, the placement model chose all five as log voters. The loss of the first
zone's disks would have taken the log's majority, against the promise for three zones. It was not tried on real processes.

**Cause.** `LogVoterPolicy` took the number of voters from the number of nodes alone.

**Fix.** It keeps one voter per zone if five would put three into one of three zones. With `replication-factor` 5 it keeps five, because
that factor promises any two disks.

**Cost.** In such a cluster, queries survive the loss of any one node or zone, and no longer of any two nodes.

**Test.** `BalancerTest.noZoneOfThreeHasAMajorityOfTheLogVoters` failed before the fix.
