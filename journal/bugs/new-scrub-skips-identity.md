# The scrub did not read the identity or a voter's log

**Found by** an independent tester of the core (a model).

**How it showed.** A flipped bit in `identity` stayed unnoticed until the next start, which a single node refused.

**Cause.** The scrub knew only the replica's segments and the lexicon's manifest. It also skipped the statement manifest, which only a checkpoint writes.

**Fix.** `ScrubbedFile` keeps the payload of the identity, both manifests and the log's `state` on the heap, and writes a damaged file again. Each pass overwrites the sync mark, and
verifies the synced records of each log segment. A damaged segment is reported and gets no more entries, so a release deletes it: on a single idle node with a retention of 10 s,
after about 10 s. A halt, as for a [read of a damaged entry](new-damaged-log-entry.md), was rejected: it could end a majority over entries that nobody needs.
Not scrubbed: the write-ahead log and the records of sealed loads, which are short-lived; the log's version files, which voters keep rewriting; markers; and `DIR.peers`.

**A failure on the way.** The first version restarted the pass for each added set of files. That drew other random numbers, and `FailoverLatencyTest` failed for a slow leader, with a query p99 of 31 ms against 29.
Without this fix, the same case fails for one of ten seeds. The restarts were redundant and were removed, and the test passes again, and that miss had [another cause](new-late-voter-probed-first.md).

**Cost.** A damaged log segment is repaired only by its release or a restart, and does not make the cluster unsettled.

**Test.** Three cases of `ScrubCoverageTest` failed without the fix. `LogScrubTest` covers the release.
