# Do the regression tests detect their bugs?

The tests for the disk and overload defects of release 0.1.0 (c011a3e) were written together with the fixes, and had
been matched to the defects by name. We then ran them against that release. Two of them passed there:

- `MembershipTest` killed the new voter within 2 s of its start, but the voters change later. It now also counts from the
  start of the log copy. The first version of `VoterReplacementTest` had the same fault.
- `LexiconCrashTest` was credited with the manifest's sync, but was older than that fix. It has a new case.

Writing the missing tests exposed two more bugs: of a new nested data directory only the nearest parent was synced, and an
emptied copy of a piped input decoded as an empty document.

## Tests that were run against c011a3e

Each was copied into that tree, mostly as of the commit that introduced it, together with the simulated disk of 36048d7.
Calls of later APIs were removed. All pass now.

| Case | Test | At c011a3e |
|---|---|---|
| A1: flipped bit in the log's tail | `DamagedVoterTest.waitsForThePausedVoterAndLosesNothing` | All four variants fail: two logs differ, or the former leader halts |
| A2: deleted store | The same | The same |
| A3: older copy | The same | The same |
| A4: deleted lexicon manifest | `ReplicaRepairTest.repairsEachKindOfFileAtTheStart` | Restricted to that file: the node halts instead of repairing it |
| A5: failed fsync | `VoterFilesTest.keepsEntriesWhoseFirstSyncFailed` | "log entry 5 does not continue the log" |
| A6: cold bad block and a wiped node | `ReplicaRepairTest.repairsAColdBlockWhileAnotherNodeIsEmpty` | The cluster does not settle. A restart with a damage marker stood in for the scrub |
| A7: the new voter fails | `MembershipTest.twoNodesServeWheneverTheEmptiedThirdFails`, `VoterReplacementTest` | No majority |
| A8: emptied founder | `MembershipTest.anEmptiedFounder*` | All four fail: a second log, or no settled cluster |
| A9: decommissioned while down | `MembershipTest.aNodeThatWasDecommissionedWhileUnreachableExits` | It does not exit |
| A11: directory and marker syncs | `DataDirectoryTest` | All three fail |
| A11: deletion before the manifest's sync | `LexiconCrashTest.syncsARenamedManifestBeforeItDeletesMergedSegments` | 5 of 20 seeds lose a segment |
| A12: stalled resubmission | `ResubmissionTest` | Both fail |
| B4: datatype registry | `DocumentInputTest.keepsNoRecordOfDatatypes` | Fails |

## Cases that were run on real processes

These tests were not run against c011a3e: most use classes that it lacks, or would exhaust the test JVM. Their scenarios ran
once against one node of each build instead, with `--memory 1g --cores 4`, on a machine that other work overloaded threefold.

| Case | Test | c011a3e | b6bc1e9 |
|---|---|---|---|
| A10: truncated mapped segments | `LsmStoreTest.aTruncatedMappedSegmentIsDamage`, `DamagedFileTest` | Exit 70, no damage marker | 503 that names the file; keeps running |
| B1: 1,000 patterns | `QueryAnswersTest.answersQueryOfThousandsOfPatterns` | Out of memory, exit | 200 |
| B2: 5,000 unread exports | `AdmissionTest`, `benchmarks/overload.py` | Out of memory, exit | 3 served, the others 503 |
| B3: idle connection, unfinished header, stalled body | `AdmissionTest` | Open after 300 s | Ended after 123 s |
| B5: 500,000 digits, `timeout=1` | `FunctionsTest.evaluatesHugeNumerals` | 19.3 s | 504 after 1.9 s |
| B6: 30,000 JSON-LD values, `timeout=5` | `JsonLdParserTest.readsManyValuesOfOneProperty` | 504 after 49 s | 201 after 1.8 s |
| B7: `export` from a paused node | `NodeClientTest` | Still waiting after 180 s | Fails after 41 s |

## Random simulation with a fix removed

Seeds 0 to 99 at b9983cb, all of which pass unchanged. [An earlier run](voter-files.md#what-the-simulation-finds) had 150 seeds.

| Removed check | Failed seeds |
|---|---|
| A1: the tail against the sync mark, and its shape | 15 |
| A2: a missing store or log | 5 |
| A3: the file stamps | 4 |
| A4: the lexicon against the checkpoint's term counts | 1 |
