# New bug: a load filled the disks of a majority and stopped the cluster

**Found by** an independent tester of disks (a model). It was a regression of [sending parts to other nodes](new-low-disk-fails-loads.md).

**How it showed.** Two of three nodes had 40 MiB free. The third parsed their parts and staged the segments on them. Both exited with 70, again after a restart,
and every query got 503. 0.2.0 refused that load. A load of long literals stopped the nodes even if all three lacked space.

**Cause.** Only a scratch file checked the free space, on the node that parses. That had protected replicas by accident, and terms reach them before the first such check.

**Fix.** Heartbeats name the nodes that last reported under 256 MiB. Before each part, batch of quads and segment, a bulk write checks that every range of those nodes
has a majority of other, unsuspected voters. If one has none for 5 s, the write fails with 413 and names the nodes. The wait outlasts a brief suspicion and a report that still counts deleted scratch files.

**Not chosen.** A replica that refuses staged data gets it anyway: it copies the segments after the commit, and the terms go into the log.
Counting refusals in the loader misses nodes that parse nothing, and uploads.

**Cost.** A load, large update, undo or restore that would have fit into the last 256 MiB of a majority is refused, even if it touches only other ranges.

**Limits.** A minority that runs out of space still stops. The reports are about a second old, and a new leader has none for that long.
The check does not predict the space for merging staged segments or lexicon files, which can exceed 256 MiB.
Loads of long literals into 300 and 700 MiB were refused with 215 and 190 MiB left.

**Tests.** In `LoadFaultTest`, `aLoadParsesNothingIfAMajorityOfReplicasLacksDiskSpace`, `aLoadFailsIfItsMajorityNeedsAReplicaWithoutDiskSpace`
and `aWriterStopsOnceAMajorityOfReplicasLacksDiskSpace` failed without the check.

**A gap.** An independent tester of this fix (a model) showed that `restore` mints all terms before its first check, and so still ended two of three nodes. It now checks before each frame of terms.
`BackupTest.mintsNoTermsOnReplicasWithoutDiskSpace` and the tester's scenario failed without that.
