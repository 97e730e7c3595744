# A recovery drill suspends the original cluster (open without `--copy`)

**Found by** an independent tester of the guard (a model), on real processes.

**Symptom.** One node of three was stopped, and a recovered copy of it was started as `docs/recovery.md` advised: at a new address, with only that in `join`. The other two answered 503, also after the copy had stopped (2 of 2 runs).
Release 0.4.0 passes, so this is a regression from the [guard against second clusters](../../second-clusters.md).
In a second scenario, recovered copies of two nodes of a lost cluster made a node of a new cluster at the old addresses exit (2 of 5 runs; 0.4.0 passed 2 runs). Neither lost a commit.

**Cause.** `recover` records the other members as decommissioned, and since 2da8c0db `ClusterAnnouncer` calls such addresses, so that removed nodes learn of a recovery. The manual wrongly assumed that a new address prevents the contact.
The second cause is only read from the code: a copy calls another survivor's old address as a member until the new one is recorded, and a node exits if an unrelated cluster with a leader calls it so.

**Why the default stays.** The drill has the same disks and messages as a real recovery whose survivor has moved (`moved_survivor`). Without the call and the suspension, the removed nodes of that recovery acknowledge commits that the cluster lacks.
Safety decided: the drill causes an outage that ends without loss.

**Fix.** `recover --copy` sets bit 53 of the new cluster ID, which no other ID has. `Discovery` answers the calls of such a cluster, but no other cluster or empty node acts on them.
A node that itself calls an address and finds the copy there decides as before, so a copy at its original's address still stops the removed nodes. The exit message of the second scenario now names the restart with the same directory first.

| Rejected option, not built | Reason |
|---|---|
| A marker file in the recovered directories | Nodes that join the copy lack it, and call the former members once they are voters |
| A field in the cluster metadata | It needs cluster version 5, and a survivor calls before it has applied the recovery's records |
| Ignore a declared copy at every address | An operator who gives a real recovery the option would get two clusters even at the survivor's own address |
| Make the copy the default | A real recovery without the option would leave the removed nodes serving |

**Cost.** If a declared copy is used as the successor at a new address, its calls stop no removed node. Its own emptied nodes rejoin only through their `join` lists.

**Tests.** `declared_copy`, and the cases of `SecondClusterTest` with a declared copy, of which `onlyUndeclaredCopiesHaltANewClusterAtTheirFormerAddresses` also shows the second scenario.
The expected failure `drill_suspends_cluster` omits the option.
