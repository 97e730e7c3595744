# New bug: a copy waited for a slow source although a fast one had the data

**Found by** an independent tester of disks (a model). It was a regression of [the adaptive timeouts](new-copy-times-out-on-narrow-link.md).

**How it showed.** A follower missed a load of 87 MiB. Its link from one peer had 1 Mbit/s, and the other was unlimited. It had not caught up after 180 s; 0.2.0 took 30 s.

**Cause.** The source was random. The fixed timeout of 5 s used to end copies from a slow one. With up to 90 s, those came to hold all four slots.

**Fix.** `GapFiller` excludes a source if another has a shorter timeout and did not fail its last copy.

**Not chosen.** Always taking the shortest timeout would never end if only the slow source has the data.

**Cost.** A timeout decays only with responses, so a source that was slow once is not used again until the others fail or are slower. A running copy keeps its source.
Read copies choose their sources elsewhere, and were not tested on such links.

**Test.** `CatchUpTest.aReplicaAvoidsASlowSourceAfterItsFirstTimeouts` counted 17 calls to the slow source without the fix, and allows 4.
