# Suspected bugs, and what came of them

The first independent tests of 0.2.0 left suspicions from reading the code. Further independent testers (models) tried them on real processes.
What was reproduced has a [bug file](bugs/README.md).

| Suspicion | Result |
|---|---|
| A `Reset` drops a sealed load | Reproduced as a loss; fixed with bug 1 |
| `reopenGaps` widens gaps | Not reproduced in one run; changed with bug 1 all the same |
| `NewTermFinder` trusts leftover terms | Reproduced; fixed with bug 23 |
| A survivor has terms past its position after any copy | Reproduced; fixed with bug 24 |
| `recover --reports` cannot be repeated | Reproduced; fixed with bug 17 |
| A shard that restarts after the seal exits 0 | Reproduced; fixed with bug 12 |
| `DocumentSender` recycles a buffer that is being sent | Refuted, by the code and three paused loads: such bytes reach only discarded data |
| `check` passes with a flipped byte | Those bytes were served from the heap. The scrub did skip the lexicon's manifest, which is fixed |
| Too old a time names a snapshot | Reproduced; fixed with bug 14 |
| `LOAD` commits a 206 or an empty 202 | Reproduced; fixed |
| Four faults of parsers and writers | All reproduced; fixed |
| An insert ignores `snapshot=` | Reproduced; fixed |
| A disk drops confirmed log writes | Reproduced; a known issue |
| The scrub reads the page cache | Reproduced; fixed |
| JSON-LD with 30,000 scoped contexts hangs or crashes a node | [Reproduced as a hang](bugs/new-jsonld-scoped-contexts.md) past the timeout, which is fixed. No crash. The time is still quadratic |
| Races between compaction and copies, and in snapshot delegation | Not reproduced in 228,000 recorded requests |
| Defects of Saxon | Reproduced as wrong values; those that were found are corrected |
| Differences from other stores | Not reproduced; the three queries were not compared with another store again |
| A failed `renew` leaves a mismatched key | Reproduced. A node now refuses to start with it, and `renew` leaves none |
| `MembershipClient` swallows a failed write | Reproduced; fixed |
| Keys and replacements do not survive `recover` | Reproduced; [fixed](bugs/new-recover-forgets-keys.md) |
| The plan of `recover` trusts a publication's list of nodes | Reproduced in the simulation; [fixed](bugs/new-recover-lost-seal.md) |
| Damage at the start, or in the way of the log, drops keys without asking the peers | Reproduced as a loss; [fixed](bugs/new-damage-dropped-unconfirmed.md) |
| The remaining cases of bugs 22, 23 and 24 | Reproduced, the last two in the simulation; fixed with those bugs |
| Overlapping large retractions starve a load | Reproduced in the simulation; fixed with bug 73 |
| A backup at the limit of templates restores an unused IRI that `check` reports | The race was not tried, but such an IRI did fail `check`. No lookup reaches it, so `check` now reports it only if a statement uses it, which covers existing backups too (`ConsistencyCheckerTest`) |
| A new cluster with five replicas writes on three log voters | Reproduced in the simulation; fixed |
| A decommission leaves two log voters, and a restart then refuses writes | Not reproduced in 90 simulated runs; the same fix rules out the refusal |
| Three of five log voters are in one zone | Reproduced in the placement model; fixed |
| Each new leader restarts the repair delay | Reproduced in the simulation; fixed |
| `CopySelector` throws before its first measurement | Seen once, and not reproduced. It now waits for that measurement (`CopySelectorTest`) |
| `WriteAdmission.startPause` is renewed past 10 s | Refuted by the code: a renewal keeps the start, and the waiting commits are admitted before a new pause can begin |
| Seed 1864 ends with an exception of the checker | The synced manifest still named a damaged file that the node no longer used. The checker now counts such a key as missing from that disk, and the seed passes |
| A start with a damaged segment of a load discards the seal | Reproduced as a loss; [fixed](bugs/new-damaged-load-lost.md) |
| A running node discards a seal with a damaged segment without asking its peers | Reproduced in the simulation; [fixed](bugs/new-damaged-seal-discarded.md) |
| `FailoverLatencyTest` fails for one seed in ten | Reproduced; [fixed](bugs/new-late-voter-probed-first.md) |
| Remote JSON-LD contexts escape their limit, and an index map its timeout | Both [reproduced](bugs/new-jsonld-scoped-contexts.md); both are fixed |
| `credentials remove-user` fails on invalid UTF-8; an interrupted `renew` leaves temporary files | Both reproduced and [fixed](bugs/new-credentials-file-handling.md) |
| An `EXISTS` that compares a floating-point `SUM` differs between evaluations | [Refuted](bugs/new-exists-subquery-timeout.md) within one query. Between plans the rounding does differ, since SPARQL defines no order of the operands |
| 409 instead of 410 after overlapping replacements | Reproduced in the simulation; fixed with bug 22 |
| `TopSorter` and a long `BASE` use heap in no account | Reproduced in five ways; [fixed](bugs/new-wide-sorts-and-long-bases.md) |
| `XPathCall.selector` and `LexiconFilters.expressions` keep long strings | Fixed with bug 55. 150 XPath calls on a literal of 1.6 MB pass or get 413 with `--memory 256m`; the filters' cache was only read |
| `FrameWriter` stays stuck after a failed allocation | Reproduced with a failing allocator in `FrameTransferTest`, not on a real process. The connection now closes |
| A spill file fills the disk beside a flush; idle sockets on the internal port | By the code and its tests, fixed with bugs 62 and 49 |
| Large entries delay heartbeats | Reproduced; [fixed](bugs/new-large-entries-delay-heartbeats.md) |
| A node ran out of memory during its start | A replay revived discarded terms; [fixed](bugs/new-long-literal-writes.md) |
| Elections without a fault; 4 to 7 s of 503 after the cut of a zone; staged joins that run past 45 s | Not reproduced in [two runs of 48 nodes](checked-48-nodes.md), with one such cut |
| An undecodable argument is stored as U+FFFD; `status --json > /dev/full` exits 0 | Both reproduced and [fixed](bugs/new-command-line-input-and-output.md). Valid UTF-8 under `LC_ALL=C` was right |
| Parsing ignores the timeout | Reproduced; [fixed](bugs/new-parser-ignores-timeout.md) |
| Recovered survivors on new addresses find no leader | Reproduced; [fixed](bugs/new-recover-moved-survivors.md) |
| A refusal of `recover` hides a collected timestamp | Reproduced; [fixed](bugs/new-recover-refusal-hides-cause.md) |
| A blank node label outgrows the term limit | Reproduced; [fixed](bugs/new-blank-node-labels-grow.md) |
| A joined replacement loses its snapshot with its retracting node | Reproduced; [fixed](bugs/new-joined-replacement-loses-snapshot.md) |
| `TermFileFetcher.chooseFile` fills the copies for good; `LoadAnnouncer` waits too long | Not reproduced, with 12 limits on copies and one load on a narrow link |
| Three nodes join three under a slow leader, and are killed | Not reproduced in one run: writes stopped as documented, and resumed |
| Copies never finish on a slow link; the first layout ignores free space | Both reproduced; fixed |
| A replica at a new leader's empty entry serves a reader with lost commits | Reproduced in the simulation; [fixed](lineage.md#a-source-point-at-a-new-leaders-empty-entry) |
| Another node's write-ahead log file is replayed | Reproduced in a test; [fixed](replica-repair.md#another-nodes-manifest) |
| `SERVICE` accepts an error in or after a result | Fixed: the whole response is checked before its first row is used (`ResultDocumentCheck`) |
| After an upgrade from 0.1.0, a keyed retry gets 204 where the original had 201 | By the code: that release did not log whether the graph existed. The outcome and timestamp are right, so it stays |

## The redesigned mechanisms of 0.4.0

An independent tester (a model) read them and aimed faults at each promise. Scenarios ran on real processes, once or twice each, unless a row says otherwise.

| Promise | Fault | Result |
|---|---|---|
| A diverged node stops, and does not disturb the others | It returns while the voters restart, or from a partition (simulation) | Two stops of service; [fixed](witness-poll.md#a-diverged-node-in-an-election) |
| Emptied seeds rejoin | They were a majority of the voters (simulation) | They waited; [fixed](cluster-init.md) |
| Overload gets 503, which applies nothing | 40 clients with large queries and 12 with large updates, on three nodes of 320m | No wrong answer or leaked account. With `distributed-queries always` a node ran out of heap in 4 of 4 runs, as in one run of 0.3.0: a known issue. `RecentRecords` held 18 MiB under a limit of 4, which is fixed. A later dump had no holder above 9 of 138 MiB: received stage pages, inline stage results, `VersionBatch`, `ConflictWindow` |
| A key commits at most once | Attempts in a socket, the accept queue, behind 200 pipelined requests, or with half a head or body, across a pause, expiry and a restart of all voters | No second commit. A new key on a connection that was idle beyond the grace period got one 504, as documented |
| A timestamp gives its old answer or an error | A pause, a killed leader and a join during `restore`; `recover` of that cluster with a lagging survivor; two quick recoveries; keyed retries after each | No wrong answer and no second commit |
| `cluster init` creates one cluster | Four concurrent and repeated requests; a kill of the founder; emptied seeds beside a running member | Held |
| A copied log is unverified, and `chmod` stops nothing | Restores by `cp -a`, `cp -r` and `tar`; `chmod` and `chown` with a voter down | Held. A single node whose replica is then ahead of its log asks for `recover` |
| Earlier releases open whole | Four nodes of 0.1.0, 0.2.0 and 0.3.0, stopped or killed under writes, with a lagging node; their full, incremental and extended backups | Held, with old snapshots and keys |

A second tester (a model) took the open leads, the first one's fixes and the later changes. Each scenario on real processes ran once unless a row says otherwise.

| Promise | Fault | Result |
|---|---|---|
| A term has one ID | An intact node reads or repairs the lexicon from a peer whose commits are then lost (simulation) | It kept wrong IDs in both cases; [fixed](lineage.md#terms-that-were-read-from-a-diverged-peer) |
| An update conflicts if what it read has changed | 56 patterns, each with a concurrent commit, and again across an election; a sample of them with a large update | An aggregate under `GRAPH ?g` missed a new graph; fixed, and by the code for `SERVICE` there too |
| One wrong clock of three has no effect | The founder's clock, with 20 seeds | In 2, a commit got its time just after the cluster had settled; fixed |
| Updates are serializable; reads are current and untorn | Races of eight kinds with keyed retries, on 6 to 8 nodes, with pauses and kills of leaders, voters and column holders | Held in five runs. The last one added partitions and replacements of voters while snapshots were delegated |
| Forwarded lookups, columns and stages change no answer | Queries compared with one node of 0.3.0, at current and old snapshots, across updates, loads, pauses and kills | Held in three runs, with 29,000 answers |
| A dedicated voter answers like any node | 21 nodes: formats, datasets, snapshots, cancellation, disconnects, timeouts; the loss of a zone, and of all three such voters | Held. A result above 512 KiB is visibly aborted if the node that runs it fails while it streams |
| A restored log is unverified | `rsync` onto a running voter, with four sets of options, with and without a restart of its peer | Held: 503 until the third voter returned |
| An intact log is trusted | A power loss in a node's first start, between its store directory and its log (simulation) | That empty log is unverified, which is safe. `TrustedFiles` now permits it |
| A rolled-back voter overwrites nothing | Under a stale leader, during a change of voters, and from before the removal of all other voters (simulation, 29 seeds) | Held (`WitnessPollTest`) |
| `recover` keeps what the replicas have | All logs are rolled back, on 3 and 4 nodes; then the voters' replicas too | It kept all commits; then it named the node that was ahead, and left it unchanged |

Only read, or not tried:

- The first seed only ever joins a cluster. After `recover`, an emptied one can join the old cluster if only a removed node calls it.
- A late node racing the first write; forwarded queries with credentials; a cloned snapshot delegate; the editor in a browser; rolling upgrades.

## SHACL at commit

Five processes with default read copies and 1 MiB ranges ran for 100 s and 70 s, while nodes, mostly the leader, were paused or killed. Jena validated 3,118 exports in full.

| Promise | Trigger | Result |
|---|---|---|
| A refused write applies nothing | A keyed update waits on a paused node; its retry gets 422; another commit makes it valid | **It committed**, in 2 of 2 runs, and not without that commit. [Fixed](shacl.md#races) |
| Adds of one triple never conflict | 32 clients repeat a type that `sh:class` reads | No 409, but **an eighth of the unbound rate**. [Fixed](shacl.md#races) |
| Constraints are those of SHACL Core | 18 edge cases of terms | **Six differed**. Five are [fixed](shacl.md#who-evaluates-the-constraints), as is the whitespace that `sh:datatype` accepted |
| A restored cluster conforms to its bindings | An unbind, a violating commit and another commit in one archive round; a restore to the first | **The old binding was restored over that data.** A record now holds each version of the rules |
| No snapshot violates; no write is lost | 4,423 keyed updates and patches on eight subjects, beside reverts | Held. Only `DELETE DATA`, retracting patches and reverts got 409 in the run that recorded the kinds |
| A load and a commit do not together violate | 34 plain, joined and replacing loads and large updates, each with a racing commit | Held. Whether the large conditional updates were reordered was not recorded |
| A binding or a name is visible on all nodes at once | 160 binds with a racing write, and 317 named snapshots and their drops | Held |
| Validation on the leader causes no election | Two joined loads of 600,000 statements, one with a decommission during its validation | Held |
| `undo` and `restore --graph` are validated; a streamed restore keeps bindings | One of each | Held |

A third run did not end within 170 s. Its last joined load began while a node was down, so one loader probably waited for a partner that could not connect.

Only read, or not tried:

- A backup or an archive round of a position that the log has released gets later bindings, which its data may violate.
- Reports for restricted users were only read: every write path passes the user's readable graphs. `rdfs:member` in a compound path stays refused, since Jena's path evaluator would have to be replaced.

## Timelines, jobs and named snapshots

Another independent tester (a model) read these and the changes to the log. Reading led to every fix below but the last. A scenario ran once, on real processes, unless its row says otherwise.

| Promise | Fault | Result |
|---|---|---|
| A cancelled restore commits nothing | `DELETE /jobs` while a restore of graphs sorts | It committed, twice in two tries; fixed (`GraphRestoreJobTest`) |
| A job has one owner | Its node is paused until another has completed it, and a client has edited the graph | The former owner committed again, and undid the edit; the same fix |
| A backup that succeeds can be restored | A flipped bit in the previous backup (tests) | Each later backup reused that frame; fixed |
| A timestamp keeps its meaning | A lookup of a time is delayed across the restart of all voters (simulation) | It gave a timestamp of no history; fixed, and by the code for outcomes and staged terms too |
| A name works wherever a timestamp does | A shared export or backup at a name before the watermark | 410; fixed |
| A location holds one history | A backup after a rollback that the archive has outrun (test) | It was accepted, which by the code blocks restores to a point; now refused |
| A restore to a time has exactly its commits | A record whose times the log had all released; a cancelled archive that overlaps the next (constructed records) | The plan took the first as earlier, and the second as a gap; both fixed |
| A drop lasts | A repeated creation (simulation) | The name returned; fixed for the last 64 drops |
| Reads are exact and current; names last; restores equal their source | Six nodes with commits, replacements, drops and backups, under pauses, kills and restarts of all voters. Then four restores to a point, each killed three times | Held: 22,700 current reads, 197 queries and differences at names |
| Forwarded queries keep promises 2 and 3 | Pauses of 0.1 to 3 s of one or two nodes | Held in 18,500 reads, mostly forwarded; also a revert of 12,000 statements to an old name |
| Damage gives no wrong answer | All history files of one node are damaged, ten times | Repaired. Of 24 large reads just after the damage, 7 got 503 or were aborted. Two earlier mismatches were probably such errors, but their status was not recorded |
| Timestamps of 0.3.0 keep working | Upgrade, kill of all nodes, restart | Held for reads, keyed retries and the feed |
| Long terms fit small heaps | 51 literals of 3 to 5 MB through each kind of job on nodes of 400m, and restored with 256m | Held |
| Conditional updates are serializable; `recover` keeps names | Ten clients race with new terms, under pauses. Three drops, a kill of all nodes, and `recover` of one zone | Held. The archive failed as documented, and still restored |
| A whole restore survives its owner | 48 pauses in 7 runs, with 24 names | All names were exact. In the first run, a former owner ended within 0.4 s of resuming, without a log line. Its exit status was not recorded, and the cause is unknown. By the code, only a signal ends a node silently, or a halt whose log event fails. A signal sent during a pause arrives at the resumption. Such a halt, SIGTERM, SIGINT, SIGHUP and a decommission now log their reason (`ServerCommandTest`) |
| A restore to a time has the snapshot that the source named | Disagreeing clocks; a corrected clock (constructed records) | By the code it chose other commits; [fixed](commit-times.md#restores-to-a-time) |
| A time keeps its snapshot | A start from old copies of all directories (simulation) | It named another; [fixed](commit-times.md#starts-from-old-directories), except for rolled-back devices |
| One wrong clock of two has no effect | A restart after the release of a clock record; a delayed message of a former leader (simulation) | A wrong snapshot, and times 30 s early; both [fixed](commit-times.md) |
| The log's delivery may change its path | 33 seeds of the simulation, at least 9 of a size that can switch | Held; the switches were not counted |
| A standalone node starts without an error | None | 2 of 4 first starts logged a refusal of their own join; changed by the code, without a test |

The changed tests were compared with their earlier versions. `BackupTest` had lost its refusals of a flipped bit and of a foreign file, and the scheduler's test covered neither a source's delay nor the
limit on waiting term batches. All four are tested again. The cases of `N.verification` and of requests without digests left with their code. No test converts `guaranteed-load-rate` and a node's share of it into cores any more.

Only read, or not tried:

- A missing time fails a restore to a time only during the replay.
- A `backup` without `--shared` does not compare the cluster with an archive in its directory.
- A restore fails if the names of its backup and the later ones exceed 1,000 together.
- A cancellation aborts the load of a whole restore; no test hits that moment.
- Late versions during `HistoryFilter` were only read. Not tried: S3, dedicated relays, a wiped disk or a move during a drop, and forced stages at old names.

## Staged terms, permissions, replacements and stages

A tester (a model) who wrote none of these read them, and then aimed faults at real processes unless noted.

| Promise | Test | Result |
|---|---|---|
| A term has one ID, and a load survives a minority | Two loaders with the same terms, beside alternating pauses and kills of three nodes and a joining fourth; then an emptied disk. In the simulation, partitions and two joins with 24 seeds | Held. Without the rule on missed batches, 2 of 6 seeds fail (`LexiconFaultTest`) |
| `recover` works from a replica that staging skipped | The others were killed before it had copied the terms | Held in one run. It reported the rewind, and the terms were minted again |
| A restricted user gets the answers of a store with only that user's graphs | A user of a provider mock on 7 nodes, 16,700 responses: forwarded, staged and text queries, updates, `/diff`, `/snapshots`, exports and changes. Also jobs and invalid tokens | Held but for the order of rows, which [reveals hidden terms even to a reader](graph-permissions.md#leaks-beside-the-read-path). Open |
| A revocation holds on every node | Requests to a node that was paused during it | [Broken; fixed](bugs/new-revocation-not-in-snapshot.md) |
| A load is atomic, and labels are valid | Altered load messages of a restricted user, in one process | A load was published in one index order, and a blank node label held a line of N-Quads. Fixed (`LoadMessageTest`). Invalid key samples split no lexicon shard |
| A replaced graph is isomorphic to its input | Random components across two graphs, after `COPY`, with kills, three racing keyed `PUT`s, too little memory, and concurrent edits | [Broken for joined loaders; fixed](bugs/new-joined-replacement-merges-blank-nodes.md). The rest held |
| Stages change no answer | 25 large queries on 5 nodes against one node of 0.3.0, with six clients, six kills and two pauses; forced stages on 1 million triples, and chosen ones on 4 million. Zero-length paths from a constant that a racing commit mints | Held, and no query failed |

Only read, or not tried:

- Fixed from the code: `/load/stage` and `/load/reserve` took any load ID; a reported shard count sized a map on the leader; a part sent during its session's staging could be staged in only some orders. The last has no test.
- The kills were not timed to a replanning, a split partition or a gather. That code was read.
- Restricted queries on dedicated voters, key rotation at the provider, and roles in a restored backup.
- `NoInternalErrors` had come to accept a load's lack of space in any run; it now requires a full disk. `TermPredictionTest` and `LongTermDeliveryTest` have other triggers and the same assertions.
- `NodeSelectorTest` had lost its check of the number of hash nodes, which `HashNodeCountTest` restores. `StageTasksTest` and `DistributedQueryTest` are as strict as before.

## Forwarded queries and planner changes

An independent tester (a model) read the holders' validity intervals and the changes of [the analytic cliffs](analytic-cliffs.md). Clusters ran in one process, once each.

| Promise | Test | Result |
|---|---|---|
| A client sees its acknowledged commits | A forwarded `DESCRIBE` of a resource that a concurrent commit mints, on 12 nodes with relays | **Stale** in 3 of 12,358 answers, 2 of them after the acknowledgement; in none of 6,536 on 7 nodes without relays. No lookup ran for a resource without an ID, so no read was recorded. Fixed: none of 60,837 |
| An interval excludes a commit that changes the result | 27 other shapes in `HolderRunnerTest`: absent terms, paths, `GRAPH`, counts, text filters and `text:query` | Held |
| Kind tests, predicate lists, weighted joins and prefetched unions change no answer | 1,992 random queries on 68,000 quads against 0.3.0: one node, six without copies, and five with forced stages | Equal |
| A join may start at an `EXISTS` | 2,071 random queries on one node against 0.3.0, four fifths with `EXISTS`; the plans were not inspected | Equal |
| A restarted path search changes no answer | 519 queries whose executed plan differed from the explained one, also with `LIMIT` and in `INSERT ... WHERE` | Equal to 0.3.0 |
| Calls may have over 1,024 arguments | Eight kinds of call in 15 positions, including updates and `SERVICE` | Equal to 0.3.0 |

Only read: publications of loads, diverged holders, and a holder that fails between the parts of a result. Not tried: a restarted search of a restricted user, or beside a conflicting commit.

## Remaining leads of 0.4.0

A tester (a model) who wrote none of these mechanisms tried them in tests and in the simulation, not on real processes. Nobody else has tested the fixes.

| Suspicion | Result |
|---|---|
| Another voter's state file or segment passes | Both reproduced; [fixed](voter-files.md#another-voters-files) |
| A restore between two changes of one round gets earlier rules | Reproduced as a **revoked grant on later data**; [fixed](shacl.md#the-rules-of-an-earlier-position), also for bindings and those of a backup |
| A load is validated at a snapshot before its binding | Reproduced in the checkers of loads and of commits, which now ask the leader for a later position (`BindingPositionTest`) |
| A graph that a prefix binds cannot be dropped | Reproduced for commits and loads; fixed |
| Terms beyond the recovered position get two IDs in an only copy | Reproduced during a move and after growth; [fixed](bugs/new-lexicon-ahead-of-log.md#the-only-copy) |
| A power loss during the truncation loses terms | Held at each disk operation. The lexicon was too small for an intermediate checkpoint |
| `EffectiveChangeWindow` omits a change | Held against a set of statements, in 20,000 random commits and loads |
| A replica stops at a new leader's empty entry | Held in 30 seeds of at least six elections during a voter's decommission, with relays (`RepeatedElectionTest`) |

`TextIndexTest` now ignores accents, as the index does, so `TextSearchTest` checks that `CONTAINS` does not. `ProfilePlannerTest` had stopped counting routes, and does so again. Its limits on holders apply at a quarter and a tenth of the earlier query rates (a holder now takes a quarter of the work),
and it waits twice as long for a stable plan, both since the planner changed. `ConsistencyCheckerTest`, `ShapeSyntaxTest` with `ConstraintCorrectionsTest`, `FocusValidatorTest`, `RelayPlannerTest`, `FunctionsTest` and `BackgroundSchedulerTest` are as strict as before.

## Undo, S3, relays and upgrades

A tester (a model) who wrote none of these ran each scenario once, on real processes unless its row says otherwise. Nobody else has tested the fixes.

| Promise | Fault | Result |
|---|---|---|
| A restore to a time has exactly its commits | The log releases times during an outage of the location, and a backup follows | **It had later commits**; [fixed](bugs/new-restore-to-time-used-later-backup.md) |
| A restore to a time has the rules of that time | A role or a binding changes after it, and before the next commit | **It had the later ones**; [fixed](bugs/new-restore-to-time-had-later-rules.md) |
| Jobs survive their storage | Four runs with SeaweedFS killed for 45 s along with the leader, then during backups, exports and one restore, and paused | Held. Restores to a point had the exact counts, and those to a timestamp the exact bindings. A released point got later bindings, as documented |
| A term has one ID | The source of a move has the only copy, terms of lost commits, and no write-ahead log (simulation) | **A replica mints other IDs, and halts.** Open (`UnreplicatedLexiconTest`). Truncation would destroy committed terms beside an old manifest, so the move would have to restart |
| A node trusts only its own files | The only running holder of 20 commits gets a lagging peer's log state, segments, both, or write-ahead log | Each was replaced, and no answer lacked a commit. A peer's later lexicon was truncated in 209 shards |
| Patches and undos are atomic, and an undo overwrites nothing | 4,002 keyed patches of up to 150,000 rows, and 1,887 undos that each raced a duplicate, under 11 kills and pauses | Held: each commit of the feed equalled a replay of the requests |
| No snapshot violates its shapes | 1,887 races of an insert with `DROP`, `MOVE`, `PUT`, `DELETE`, a patch, an undo or a revert of a graph that a prefix binds; 59 had 52,000 statements | Held |
| Dedicated relays may fail | Six seeds of 156 simulated nodes, with three quarters of the faults aimed at one to four relays | Held |
| A rolling upgrade and its rollback lose nothing | `tests/rolling-upgrade/run` on three nodes | Held in 69,702 reads and 26,116 commits, after [a fix of the listener](bugs/new-connections-dropped-at-start.md). The script had silently stopped changing the manifest, and does so again |
| `DurableAcknowledgements` is as strict as before it followed the committed evaluation | A leader that does not wait for the replicas | Both versions fail the same 11 of 12 seeds |
| A backup extends no damaged chain | Each of the eight largest files is halved | Refused |

Only read: restores after a corrected clock. Not tried: the contents of exports to S3, dedicated relays on real processes, and undo by a restricted user under faults.
The `statementCount` of a restore to a point is that of its backup.

## Speculative conditions, weights, term order and the word index

| Promise | Test | Result |
|---|---|---|
| A condition or a query sees every acknowledged write | One of five nodes is paused or cut off during an insertion, a deletion, a bulk commit, a grant or a revocation, and then gets an update and an `ASK`. 18 conditions with new terms, also negated, with keys, shapes and dry runs | Held in 296 trials |
| Weighted rows and stages change no answer | Random aggregates on up to 740,000 generated triples against 0.3.0, on one node and with forced stages on 6 and 10. Named graphs, deletions, old snapshots, kills and pauses | 4,489 equal answers on one node, and 4,408 in stages. The other 81 requests failed during faults |
| Hidden terms affect no response | Two nodes that differ in hidden graphs; guessed terms of all types, also with inference | 3,132 equal responses, and equal exports |
| A restricted user's pages select from one order | Each page of those queries against its whole result | [Fixed](bugs/new-restricted-pages-repeat-rows.md) |
| The word index changes no answer | A restricted user on four nodes with hidden strings, against one node with neither those nor an index. Several scripts, commits, a load and kills | 2,074 equal responses, of which 241 had forced stages |
| Relays that read from followers, and the times of changed rules, keep all invariants | The simulation's checkers and faults, with 5,985 changes of rules and 68 clock jumps. In 18 runs, 30 nodes relayed their commits | Held in 52 runs |

By the code, a direct call of the internal filter of `text:query` would return rows that depend on hidden strings. That did not reproduce, probably because its constants become parameters. The call is now refused.
Among equal values such as `0e0` and `-0e0`, a restricted user's `SELECT *` subquery with a blank node and a `LIMIT` can select other rows once an outer `LIMIT` is added. Both answers are valid, and hidden data affects neither.

Not tried: a damaged or shrinking word index.

## Not tried

Most suspected crashes and hangs of the first tests are untried. The testers of this release's fixes added these, from reading the code or from single runs:

- `LocalCluster.startNode` once timed out in about 230 starts.
- Two overlapping `PUT`s to an absent graph left both documents. Neither retracts anything, so promise 5 requires that both succeed.
- A member that bypasses a failed relay fetches large entries on the heartbeats' connection. Three uploads at 100 Mbit/s showed gaps of 5 s and one handover, without isolating that cause.
- `LoadRowSource` and `TermMinter` have fixed timeouts of 10 s. Minting succeeded at 1 Mbit/s. At 2 Mbit/s, one load sent 37 MB instead of 22, and another was unfinished after 130 s; the cause was not isolated.
- On saturated cores, requests [exceed their timeouts](http-admission.md#timeouts). Once, 64 concurrent sorts with `timeout=12` took 19 s to end.
- With five replicas, after two emptied disks and a kill, one range was still moving after 60 s. An abandoned load may explain it, as it may one upgrade that had not settled after 43 s.
- Paths in settings resolve `..` before symbolic links. Changing that would move the paths of upgraded nodes.
- `ValuesStep` and `LookupStep.pushKeys` build batches of the largest size without a reservation.
- Of 40 concurrent uploads of a collection with 10,000 items, nearly all get a timely 503.
- A blocked read does not count as a stalled disk. Once, a node's queries hung for 14 s while its `/health` was 200. Once, a large `PUT` to a node whose fsyncs all stalled got no answer in 200 s.
- A request loses its snapshot if its node is paused or cut off for 30 s. A reviewer (a model) noted that this is a trade-off against the growth of old versions, not a necessity.
- The check that a node still owns its `lock` file has not run on NFS or FUSE.

The independent tests of 0.4.0's mechanisms, and their authors, left these:

- The check of term IDs from a peer with lost commits [covers the results of stages](lineage.md#terms-that-were-read-from-a-diverged-peer). `DivergedCoordinatorTest` injects that loss; the simulation runs no stages.
- `DifferentialTest.agreesWithJenaOnSlicedStages` once counted one failed attempt of a stage on a busy machine. Its answers were right, and the cause is unknown.
