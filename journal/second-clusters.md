# Which of two clusters stops when they meet

**Problem.** `OtherClusterGuard` was written for [bug 21](bugs/0.4.0/021-removed-nodes-second-cluster.md) and [bug 22](bugs/0.4.0/022-init-on-emptied-seeds.md), and testers (models) broke it three times.
Each repair changed who calls whom. But the guard took "that cluster has removed my ID" for proof, which holds for every recovery of any copy, and "I do not know that ID" for proof of an unrelated cluster, which also holds for later members of the own one.
The fourth repair let both clusters run in every ambiguous case, so removed nodes acknowledged commits without end. The mistake was to have only two results, running and stopping for good.

## Evidence

On contact, a node fetches the other's `ClusterDescription`: its node IDs, its members and its timeline.

| Question | Evidence |
|---|---|
| Are the clusters **related**? | They share a node ID or a fork of the timeline. Both are random |
| Is the other a **recovery** of mine? | It is related, and has all recovery forks of my timeline and a further one |
| Has it **replaced** mine, or was it made from copies? | A recovery takes the survivor away from the old cluster, and a drill leaves it there. So a survivor's answer in the old cluster shows a copy, and the recovery's answer at its address a replacement. Silence shows neither |

## The rule

1. A node stops for good if a recovery of its cluster answers **at the recorded address of a current member, and has that member too**. It checks those addresses after any contact with the recovery.
2. Any other contact with a recovery, in either direction, **suspends** the node, until a member of the recovery answers as a member of the node's own cluster or an operator deletes the file `suspended`.
3. A node that an **unrelated** cluster calls as its member exits, if it is alone or the caller has a leader. It can start again.

A suspended node refuses all messages except those of the discovery and the guard, so it is in a partition of its own, from which it resumes without loss. It asks the log voters to check the same address, since the recovery may call only one node.
The file outlasts a restart and an outage of the recovery. That a cluster is a copy is only kept in memory, because an operator may later continue with it.
So that the end of a partition leads to a contact, each voter calls, once per second, the addresses of seeds and decommissioned nodes that no member has.

## Cases

N is the node that decides, and S a node from whose directory the recovery was made.

| Contact | Other side | Result |
|---|---|---|
| N calls a member or a seed, and S is at its own address | Recovery | N stops, whether the recovery knows N's ID or N joined later |
| N calls S's address, where a new member of the recovery runs | Recovery | N stops |
| Any contact at another address, while S runs in N's cluster | Recovered copy | Both run. N is suspended for one round trip, and runs through later outages of S |
| The same, but S is down when N first meets the copy after its start | Recovered copy | N is suspended until S answers |
| The same, and S has moved there | Recovery | N is suspended (`moved_survivor`) |
| Any contact, after N's cluster has removed S | Recovery | N is suspended (`decommissioned_survivor`) |
| The same | The recovered directory of a former member, or a copy of it | N is suspended until an operator stops the copy and deletes the file |
| Any contact, after the recovery has replaced every survivor | Recovery, or a recovered copy | N is suspended, as in the two rows above |
| Any contact, while the original of a real recovery's copy has returned to N's cluster | Recovery of copies | Both run: this is a drill in every file and message |
| None: a partition, or neither cluster has an address of the other among its members, decommissioned nodes and seeds | Recovery | Both run. **Open** (`removed_nodes_in_partition`) |
| N calls S's address, where an operator has started a recovered copy in place of S | Recovered copy | N stops: this is a recovery in every file and message. So does an N that has been down since before S left that address |
| Any | The cluster from which N's was recovered, or another recovery of it | Both run |
| N calls anyone | Unrelated | N runs; the callee applies rule 3 |
| N is called as a member | Unrelated, with a leader | N exits (bug 22). That includes a lost cluster, or a copy of it, whose addresses its restored successor uses |
| N is called as a member | Unrelated, without a leader | N exits only if it is alone |
| N is called | A copy that [`recover --copy`](bugs/0.4.0/new-drill-suspends-cluster.md) has declared | N runs, whatever the other rows say |
| N is called as a seed | Unrelated | N runs |
| Any | A copy without a recovery | It has the same cluster ID: see `Discovery.checkVacated` and [bug 23](bugs/0.4.0/023-copy-of-only-member.md) |
| Any, while the state of either node lacks that node | Any | No description, so no decision until the next call |
| N calls | Release 0.4.0, which gives no description | N runs |
| N is called as a member | Release 0.4.0 | N exits if it is alone, as in that release, and its timeline has no recovery or restore |
| N has cluster version 5, and is called | Release 0.4.0 | The transport refuses the connection and logs that, so N runs |
| N runs release 0.4.0 | Any | N exits only if it is alone and is called as a member |

## Why the ambiguous cases suspend

Each has a counterpart with the same disks and messages, in which stopping for good would end a healthy cluster.

| Removal | Counterpart |
|---|---|
| S is recovered and moved; the removed nodes return | A copy of S is recovered at that address, and S is down during a restart of the others |
| S is recovered; the removed nodes return and remove it | S fails, the cluster restarts and removes it, and its directory is recovered to read it |

Only the operator's intent differs. Unless `recover --copy` states it, safety decides, and the counterpart has an outage that ends without loss.

## Options that were rejected

Only the first was built.

| Option | Why not |
|---|---|
| Warn, and let both run (96dd7797) | No drill stops a cluster, but removed nodes keep acknowledging commits that the recovered cluster lacks |
| Exit instead of a suspension | A supervisor restarts the node, which serves until its next contact. Without one, a pause of S needs an operator |
| Probe S before the suspension | The node would acknowledge commits until the probe times out |
| End a suspension with `confirm-copy` | A start consumes that file as the confirmation that the node is the only member |
| Ignore answers from decommissioned addresses | It passes both drill scenarios. But the automatic removal of a node leaves no record, and a `join` entry need not spell the recorded address |
| Stop for good unless S answers a probe in the own cluster | It covers the moved survivor. But one pause of S then stops a cluster for good |
| Compare the times of the recovery and of S's removal | Clocks can be wrong, and a drill can precede the removal too |
| Treat the recovery of a copied directory as a drill | A real recovery may run on copies, and a drill on a failed node's original |

**Cost.** A copy that meets its original cluster causes an outage while no copied node answers there: until that node returns, or, for a former member, until an operator acts on each suspended node.
A suspension is not for good, as the stop at a seed's address was at first, but it keeps the process running. Each message reads one more volatile field. A second cluster of bug 22 is no longer stopped by callers of release 0.4.0.
