# A recovery drill suspends the original cluster (open)

**Found by** an independent tester of the guard (a model), on real processes.

**Symptom.** One node of three was stopped, and a recovered copy of it was started as `docs/recovery.md` advised: at a new address, with only that in `join`. The other two answered 503, also after the copy had stopped (2 of 2 runs).
Release 0.4.0 passes, so this is a regression from the [guard against second clusters](../../second-clusters.md).
In a second scenario, recovered copies of two nodes of a lost cluster made a node of a new cluster at the old addresses exit (2 of 5 runs; 0.4.0 passed 2 runs). Neither lost a commit.

**Cause.** `recover` records the other members as decommissioned, and since 2da8c0db `ClusterAnnouncer` calls such addresses, so that removed nodes learn of a recovery. The manual wrongly assumed that a new address prevents the contact.
The second cause is only read from the code: a copy calls another survivor's old address as a member until the new one is recorded, and a node exits if an unrelated cluster with a leader calls it so.

**Why it stays.** The drill has the same disks and messages as a real recovery whose survivor has moved (`moved_survivor`). Without the call and the suspension, the removed nodes of that recovery acknowledge commits that the cluster lacks.
Safety decided: the drill causes an outage that ends without loss. An option of `recover` that marks a copy could fix both scenarios. It needs a new stored field, and was not built.

**Change.** Only the manual: a copy must run where it cannot reach the cluster's addresses.

**Test.** The expected failure `drill_suspends_cluster`. The second scenario depends on timing and has no test.
