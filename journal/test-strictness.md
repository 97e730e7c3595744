# Are the tests as strict as they claim?

A review of the commit history (by a model) called six tests or groups of tests weakened or brittle. A model that had written none of them checked each.

## Changed

| Test | Before | Now |
|---|---|---|
| `RemoteReadTest`, reading ahead | 2% of 6,000 unread terms were attached within 60 s. No assertion | 90% within 120 rounds, and each attached term is the right one |
| `DifferentialTest`, failed stages | The zero-length paths passed if every stage failed. A fragment that was refused for its snapshot and ran without stages was not counted | Each test that forces stages compares the answers first, and then requires finished fragments and no fragment that fell back |
| `DifferentialTest`, skipped queries | Any number, if the engine returned over 100,000 rows or Jena failed | None with the default seeds; 2% with others |
| `DifferentialTest`, stages on read copies | New counters showed that none of the 303 fragments on nine nodes ran on a copy, because the copies were incomplete | That case stays. A new one waits for complete copies, on which 298 of 299 fragments ran in each of three runs |
| `ReplicaRepairTest` | Waited for its files without a bound | At most 100 attempts |
| `.ci/run` | Skipped the conformance tests silently without their data | Says so |

The first stricter `RemoteReadTest` failed in one of about 50 runs on a busy machine, with 360 terms. A node with the whole lexicon reads nothing ahead, and 179
further starts showed that a settled cluster often still has such nodes, with no term attached. That is the likely cause, though the failed run's layout was
not recorded, and the earlier test depended on it too. The test now waits for the balancer, and is reported as skipped if such a node remains.

## Unchanged

| Test | Result |
|---|---|
| `DifferentialTest` allows no failed attempt in real time | A node that is silent for 2 s would fail it. It passed at a load average above 100 on 32 cores. A tolerance would hide stages that fail now and then |
| `FailoverLatencyTest` and `CommitPathTest` use seed 1 | They are deterministic, and no limit was loosened. The first also passes with seeds 2 and 3. A leader that turns slow in its first 30 s keeps leading by design, which is not tested |
| `NettyTransportTest` sleeps for 50 ms | No cause of chance failures: the sleep is a lower bound on a delay of 10 ms, which starts before the awaited call fails |
| `AdmissionTest` has a stall timeout of 600 ms | It fails only if the process pauses that long during a transfer of 300 KB. Removing that needs a virtual clock in the HTTP server |
| `bin/test` covers less than the long runs | Still so: few seeds, and no partitions between real processes. `cast-decimal` is compared by value, and there is no W3C suite of RDF/XML or JSON-LD |

## Tests that the fixes of 0.3.0 changed

Every removed or changed line of an existing test or simulation class was read.

| Test | Change | Verdict |
|---|---|---|
| `CommitHistoryTest` | Expects the first later commit instead of record, and had a new schedule of handovers | The old expectation was [the bug](bugs/14-checkpoint-time.md). The old schedule is back beside the new one, and passes |
| `ReplicaRepairTest`, the only copy of staged terms | Put back three directories instead of the whole disk | With three nodes the whole disk is put back again. With one, that rolls back the only log past committed entries, and `SingleLog` rightly fails; the narrower version stays |
| `SortKeyPermitTest` | Deleted | With its class |
| `LexiconStoreTest`, `SampleTerms`, `ResultWritersTest`, the simulation's `Readers` | A batch of terms over the limit is a prefix instead of an error | As strict: the exact length, or all the rest, is checked |
| The simulation | A new checker and a new schedule | No limit, timing, workload or seed of the existing schedule changed |

The rest follow changed signatures, or add cases.

## The latency after an overload

`CommitPathTest.anOverloadRepeatsNoSubmissionAndEndsWithItsCause` required a p99 below 25 ms in the 500 ms after an overload. One more write of
the identity file at the start changed the random numbers, and gave 28 ms. Eight seeds gave 20 to 30 ms, and three on the code before gave 18 to 27 ms,
so the test had passed by its seed. The bound was then replaced by a p95 of 25 ms and a maximum of 40 ms. An independent check found that this was a relaxation.

The guess that a last large fetch of the log causes the stall was wrong. A trace showed responses of `lexicon.readTails` of 120 to 170 kB during the slow commits: a gateway's
next poll fetched the hashes of the overload's terms at once, which occupies a node of this test for up to 10 ms. A response now has at most 8,192 hashes, and the poll continues a full one.

| Seeds 1 to 40 | p99 of 25 ms or more in either interval | Worst p99 |
|---|---|---|
| One response | 7 | 26.8 ms |
| Pages | 1 | 25.3 ms |

The original bound is back, beside the maximum and the p99 of a further 500 ms; seed 1 gives 19.7 ms. The stall is smaller, not gone: with seed 14, several pages
coincide. The simulation charges all traffic of a node to one queue, whereas real nodes have a separate thread for bulk traffic.

The test still depends on its seed. A timer per node, to [detect pauses](bugs/new-paused-node-commits-key-twice.md), gave 25.8 ms, probably by changing the random numbers.
That detection now uses the existing tick of `MembershipClient`, and the unchanged test passes. The remaining stall was not reduced.
