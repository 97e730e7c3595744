# Bug 93: `cluster stop` exits 0 and stops nothing after its directory is renamed

**Found by** an independent tester of open leads (a model).

**Symptom.** After `mv`, `cluster stop` printed "Nodes stopped: 0" and deleted the PID files of running nodes. A second tester reported the same.

**Cause.** A node's process was recognized by a checksum of the directory's path.

**Fix.** It also carries a checksum of the directory's inode. A marker in the PID file was rejected, because a copy of the directory would then stop
the nodes of the original. If a node's directory is locked by a process that is not recognized, the command fails before it stops anything.

**Test.** `CommandLineTest.stopsTheNodesOfARenamedDirectoryButNotOfACopy` failed without the fix.

**Scenario.** `leads-cluster-stop-after-rename` and `followup-cluster-stop-after-rename` failed on 0.2.0. They pass, with their controls.
