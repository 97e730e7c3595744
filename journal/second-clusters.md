# Which of two clusters stops when they meet

**Problem.** `OtherClusterGuard` was written for [bug 21](bugs/0.4.0/021-removed-nodes-second-cluster.md) and [bug 22](bugs/0.4.0/022-init-on-emptied-seeds.md), and testers (models) broke it three times.
Each repair changed who calls whom. But the guard took "that cluster has removed my ID" for proof, which holds for every recovery of any copy, and "I do not know that ID" for proof of an unrelated cluster, which also holds for later members of the own one.

## Evidence

On contact, a node fetches the other's `ClusterDescription`: its node IDs, its members and its timeline.

| Question | Evidence |
|---|---|
| Are the clusters **related**? | They share a node ID or a fork of the timeline. Both are random |
| Is the other a **recovery** of mine? | It is related, and has all recovery forks of my timeline and a further one |
| Has it **replaced** mine, or was it made from copies? | Only a survivor's address tells. A recovery takes the survivor away from the old cluster; a drill leaves it there |

## The rule

1. A node stops for good if a recovery of its cluster answers **at the recorded address of a current member, and has that member too**. It checks those addresses after any contact with the recovery.
2. A node that an **unrelated** cluster calls as its member exits, if it is alone or the caller has a leader. It can start again.
3. Nothing else stops a node. In particular no timeout does, and no related caller. A node that meets a recovery without stopping logs one warning.

## Cases

N is the node that decides, and S a node from whose directory the recovery was made.

| Contact | Other side | Result |
|---|---|---|
| N calls a member or a seed, and S is at its own address | Recovery | N stops, whether the recovery knows N's ID or N joined later |
| N calls S's address, where a new member of the recovery runs | Recovery | N stops |
| N calls a seed, a decommissioned or forgotten address, or that of another member that is down | Recovered copy of a member | Both run, also while the original is down |
| The same, and S has moved there | Recovery | Both run. **Open** (`moved_survivor`) |
| N calls a seed at which its former member S runs | Recovery, or a recovered old directory | Both run. **Open** for the first (`decommissioned_survivor`) |
| N calls, and the recovery has since replaced every survivor | Recovery | Both run. **Open**, as for a moved survivor |
| N calls S's address, where an operator has started a recovered copy in place of S | Recovered copy | N stops: this is a recovery in every file and message. So does an N that has been down since before S left that address |
| N calls anyone | The cluster from which N's was recovered, or another recovery of it | Both run |
| N calls anyone | Unrelated | N runs; the callee applies rule 2 |
| N is called as a member, by a known or an unknown ID | Related, in either direction | N runs; the caller applies rule 1 |
| N is called as a member | Unrelated, with a leader | N exits (bug 22). That includes a lost cluster, or a copy of it, whose addresses its restored successor uses |
| N is called as a member | Unrelated, without a leader | N exits only if it is alone |
| N is called as a seed | Any | N runs |
| Any | A copy without a recovery | It has the same cluster ID: see `Discovery.checkVacated` and [bug 23](bugs/0.4.0/023-copy-of-only-member.md) |
| Any, while the state of either node lacks that node | Any | No description, so no decision until the next call |
| N calls | Release 0.4.0, which gives no description | N runs |
| N is called as a member | Release 0.4.0 | N exits if it is alone, as in that release, and its timeline has no recovery or restore |
| N has cluster version 5, and is called | Release 0.4.0 | The transport refuses the connection and logs that, so N runs |
| N runs release 0.4.0 | Any | N exits only if it is alone and is called as a member |

## Why the open cases stay open

Each has a counterpart with the same disks and messages, in which stopping would end a healthy cluster for good.

| Open case | Counterpart |
|---|---|
| S is recovered and moved; the removed nodes return | A copy of S is recovered at that address, and S is down during a restart of the others |
| S is recovered; the removed nodes return and remove it | S fails, the cluster restarts and removes it, and its directory is recovered to read it |

Only the operator's intent differs.

## Options that were rejected

None of these was built.

| Option | Why not |
|---|---|
| Ignore answers from decommissioned addresses | It passes both drill scenarios. But the automatic removal of a node leaves no record, and a `join` entry need not spell the recorded address |
| Stop unless S answers a probe in the own cluster | It covers the moved survivor. But one pause of S then stops a cluster for good |
| Remember that S and the copy ran at the same time | A restart forgets it, and a node may first meet the copy while S is paused |
| Compare the times of the recovery and of S's removal | Clocks can be wrong, and a drill can precede the removal too |
| Treat the recovery of a copied directory as a drill | A real recovery may run on copies, and a drill on a failed node's original |
| An option of `recover` that states the intent | It would decide all cases. It needs a new stored field, and whichever default it has is wrong for the operator who omits it |

**Cost.** Removed nodes used to stop when a moved or decommissioned survivor answered at a seed's or another member's address. They now only warn. A second cluster of bug 22 is no longer stopped by callers of release 0.4.0.
