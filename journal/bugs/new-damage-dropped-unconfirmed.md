# Damage at the start, or in the way of the log, deleted data that no peer had

**Found by** an independent tester of this release's fixes (a model), from reading the code.

**How it showed.** Three real nodes were each started without one lexicon file, as after an incomplete copy of their directories. The files were put back
25 s later, but queries got 503 for good. With a statement segment, the cluster never settled again.

**Cause.** A running node drops damaged keys only after peers have confirmed that they have them. At its start, and if it could not apply the log otherwise, it
only checked that the range map names another replica. It deleted the unusable files at once, and its next checkpoint dropped the intact data of those keys too.

**Fix.** In these two cases the keys still become a gap at once, but only in memory. The node writes no checkpoint and deletes no unused file until peers confirm the keys,
or it has copied them. Until then its last checkpoint and its write-ahead log restore everything once the files are back.

Waiting for the peers before the start was rejected: the node may be a log voter that they need. A node that waits with full memtables applies no log, and so
would miss that its ranges have moved; it therefore takes the replicas to ask from the leader.

**What remains.** The intact rows of such keys are not served meanwhile. Loads that no checkpoint covers have [their own entry](new-damaged-load-lost.md).

**Cost.** While no reachable peer has the keys, the node stops applying the log, for all its ranges, once its memtables are full. `recover` refuses it as damaged.

**Tests.** `ReplicaRepairTest.losesNothingIfFilesThatAllNodesLackedAtTheirStartArePutBack` and `losesNothingIfABlockThatStoppedTheLogIsPutBackBeforeAPeerAnswers`.
