# An upgraded node with the only copy accepted missing files

**Found by** an independent tester of fixes (a model). One of its three routes was a regression of [another fix](new-founder-lost-wal.md), in no release.

**How it showed.** A node of 0.2.0 had all data, and a second one had joined but copied nothing. The first then started on this release without its write-ahead log.
It opened a gap that nobody could fill, and checkpointed it. Putting the file back no longer helped, and 800 acknowledged commits were gone. Missing staged terms or a missing manifest had the same effect.

**Cause.** A node with peers and without the marker `unreplicated` assumes that they have its data. Earlier releases wrote that marker only for a replication factor of 1.

**Fix.** A node writes the marker before it converts an identity of version 1. `MembershipClient` deletes it as usual, once the cluster's state shows other copies.

**Cost.** A replicated node whose files are damaged at exactly that start refuses to start instead of repairing them, and must be emptied.

**Test.** `NodeIdentityTest.aDirectoryOfAnEarlierReleaseMayHaveTheOnlyCopyDespiteAKnownPeer`; without the fix, the node quarantined its files. Its first version deleted
all files of an empty store, which looks like a new node. The tester's scenario passes for the write-ahead log and for staged terms.
