# Bugs found in 0.5.0

Independent testers (models) found these. Each test failed before its fix.

| What happened | Cause | Fix, and what else was considered | Test |
|---|---|---|---|
| A node on an image from its time as the only member served and acknowledged commits beside the cluster, which had removed it | The [witness poll](../witness-poll.md) asks the members that the node knows, here none. Callers with the same cluster ID were ignored | The poll of a node without known peers waits its whole 2 s, and includes each node of the cluster that calls or answers from the `join` list, so the node catches up. A search before the files are opened was built first, and delayed the report of damage. Stopping at the first call was not enough: the node leads before it arrives. That stop remains for the end of a partition. A standalone node does not wait, since it would delay every restart of a development setup | `SecondClusterTest` |
| An empty node at the address of a decommissioned first seed joined the old cluster | Only memory linked a seed to a node ID | An invitation lists the decommissioned addresses, and its receiver compares them with its own. The sender cannot: a `join` entry need not spell the recorded address | The same |
| A voter with old metadata stopped a new cluster at a decommissioned address, or invited its empty node | Every call to a recorded address was a claim | A node asks first. `AddressClaimer` claims only with current metadata, or after a search in which no node named a leader. A voter that reaches the address but not its cluster still claims it, since a second cluster looks the same | The same |
| Under `LANG=fa_IR`, a JSON-LD number was stored with a Persian digit, and filters got 500 | `%d` follows the default locale | `Main` sets the root locale first, and an architecture test lets no other class set one. A static check of the 649 format calls would not have covered libraries | `fixed/test_locale_digits` |
| A directory load skipped `.bzip2` and `.gzip` files | Only the short extensions were listed | Added, with `.zstd`; also for `export --output` | `BulkLoadTest` |
| 650 concurrent updates of one key deposed the leader | Each commit cost O(n²) | [Queues and chains](../update-chains.md) | `HotKeyTest` |
| One insert beside a million values of a shape ended the node | All values were validated, in one read | [Samples and affected values](../shacl.md#which-values) | `FocusValidatorTest` |
| A bucket with an Object Lock retention took no job | No upload had a checksum | `Content-MD5`, which older servers know too | `S3StoreTest` |
| An expired token during an export's probe counted as a missing feature | Only the status was compared | The error codes of credentials and transfers are failures | The same |
| By the sources: on CephFS the device scrub read nothing, and under musl it missed read errors | A fixed alignment, and the text of glibc | Both are covered. Neither system was run | `DeviceScrubTest` |
| N-Triples refused `VERSION`, and reported triple terms and base directions as syntax errors | `LineParser` lacked the cases | Added | `LineParserTest` |
| A keyed write committed after its retry had got 403 | The 403 was no outcome | `KeyRefusals` logs it, under a quota. A fence against earlier attempts only would have kept the key usable, but an attempt that a proxy delays looks like a later one | `fixed/test_commit_after_keyed_403` |
| A start accepted a foreign lexicon shard with a damaged block | Its digest could not be computed | The digest is computed from the stored sum after the checkpoint's position instead. Only if both sides are damaged does an only copy refuse to start; refusing at once would let one block stop a healthy node for good | `fixed/test_mixed_lexicon_with_damage` |
| Verification missed a lost last manifest | The next backup reused its number, which left no gap | A receipt follows each manifest | `fixed/test_lost_manifest_of_named_snapshot` |
| Without birth times and generations, a copy of a sole member could pass for the original | An equal inode number counted as proof | Such a directory counts as a copy | `SoleMemberFileTest` |
| A late S3 write adds a file to the next export (open) | [No request can depend on the emptying](0.4.0/033-cancelled-export-writes-into-next.md#what-remains) on such storage | `_SUCCESS` now lists the export's files. Names with the job's ID do not help a reader of `*.nq.gz`, and let more late files through | The expected failures check the list |
| The web page said "once" after an expired key, and "Last run: committed" for another cluster | It compared neither the age nor the cluster | It does now | `WebPageUpdateTest` |
| The next user of a browser saw the previous one's saved text | Only a sign-out deleted it | Each value names its owner. Deleting it at a change of user would lose it whenever a restarted browser opens the page anonymously | `WebPageUserTest` |
| Links to a collected snapshot failed for good; the dashboard jumped, cut the text of requests, and blamed the node for the connection limit of the browser |  | The current statements with a note; reserved space, an expandable text, and a message that names the limit | `WebPageUpdateTest` for the first |
| A restore to a time had a later commit, if its archive ended under a wrong clock and the next one began after the log had released the return | Only the released record named the range | `ClockState` repeats the ranges. One table of clock epochs in place of the step matching was not built: without the matching, a time under a clock that later returned would name the wrong commits again. The [remaining rows](0.4.0/046-clock-behind-includes-later-commits.md#what-remains) each have a twin run that must answer | `fixed/test_archive_after_released_return` |
| `DELETE WHERE { ?s :batch :b ; ?p ?o }` stalled all writers, or never committed | Beyond 4,096 lookups it depended on every statement | [Read keys](../serializable-updates.md#many-lookups) | `LargeReadSetTest` |
| A search of a computed string got 400 or 413, or timed out | It read a pruned copy of the computing pattern | [A spool](../search-spool.md) | `ContainsDifferentialTest` |
| An update of 8,000 pairs of operations took 10.8 s, against 2.6 s as 16 requests | Each operation with a pattern copied and sorted all earlier changes | `ChangeLog` keeps sorted runs whose sizes fall by a factor of 4, and a read merges them: 1.6 s | `UpdateTest.manyOperationsAgreeWithJena` checks the results; the times are one run each |
| Corrections after several reboots added up to an earlier step, which refused right times. One such correction also hid a real return, so a time named wrong commits | The monotonic time keeps the error of a hardware clock, and the older settings were not adjusted to it | They move by each step that expires. Now a wrong clock is missed that returns in parts, each within 10 minutes of a boot; that seems far rarer than NTP's correction of a drift | `ClockStepsTest`, `fixed/test_boot_corrections_add_up` |
| A progress line of aria2 refused a replacement | `(12%)` counted as a list | No token of Turtle ends in an unescaped `%`, so excluding that misses no statement | `InputFilesTest` |
| After a `restore` had failed on a damaged directory, the next one sometimes got 409 | The command closed its connection and exited, while the node was still ending the job | It ends the stream without its last frame, and waits for the refusal | `AdminCommandsTest` |
| With right clocks and late messages, `tests/history` found commits with a time 2.3 s before their requests. A read of a time in between would have included them | A sample of a voter's clock is extrapolated for at most a second, so the median stood still while the leader kept its majority by keep-alive messages | With outdated samples the time continues from `ClockReference`, as it does for two disagreeing clocks. Marking it unknown would refuse times after every such stall | `VoterClocksTest` |
| In `tests/history`, a `load` through a node that had just joined failed with a stack trace | That node listed no members yet | It answers 503, which the loader repeats | `LoadServiceTest` |
| In `tests/history`, a cancelled job was listed as running by another node | A list waits for the current snapshot, which on a quiet cluster passed a job's record only with the next commit or checkpoint | The leader acknowledges the start and the end of a job once every snapshot has them | `LateChangeTest` |
| On a starved machine, `tests/history` had no leader for 37 s and 240 terms. In the simulation, five voters with 0.3 to 0.6 s per disk operation had none after 120 s in 9 of 10 seeds | The backoff began only after a candidate's vote was synced. Before that, a majority without it began the next term. The existing test had two live voters of three, who need each other | An unfinished vote backs off too: 2 to 6 s. Requesting votes before the own sync would be faster, but a late vote could then elect a restarted candidate that has lost entries | `ElectionTest` |
