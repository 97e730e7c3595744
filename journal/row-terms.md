# Terms travel with rows

Replaced by [stored terms](stored-terms.md).

## Problem

The lexicon is partitioned by hash, so the terms of one result lie in nearly all replica groups. With 16
groups, decoding cost about 3.5 of a query's 11 messages and one more round, although each gateway cached
terms. A gateway sees only its share of the queries, and a round is saved only if every term hits, so
that cache gets worse as the cluster grows.

## Options

| Option | Verdict |
|---|---|
| A larger cache on each gateway | Every node needs the whole working set, and warms it alone |
| A lazy copy of the whole lexicon on each node | It works for small stores, but would be 120 GB per node at 12 billion triples |
| Store the terms in the SPO segments | A second durable copy on the paths of loads and commits |
| Each node caches the terms of its own SPO rows, and attaches them to replies | Chosen. The caches partition the terms, so their total grows with the cluster, and no write path changes |

Only the last was built. It saved 3.3 messages and 0.6 rounds per query, and raised the rate by a fifth
([remote-reads.md](remote-reads.md#counting-rounds-and-messages)).

A reply carries the literals of its rows, and the IRIs that the plan marks as results. A replica never waits
for a term: it leaves out what it lacks, and fetches that within a second. While the cache has room it
also reads ahead through its ranges. A node that no query reads fetches nothing.

## Mistakes

- The first index had buckets of 8 slots, which lose some entries long before the cache is full, and one
  lost term in a hundred costs most queries their round. Linear probing over 32 slots lost 0.2% at a load
  of 0.7, so reading ahead stops at 0.6.
- The loader first ran at background priority while it took the cache's locks, which the network thread
  also needs. It now runs at normal priority, half of the time.
- Queries over one kind of entity kept sending one message for one term. Many of those IRIs have a
  template of their own. Template indexes are dense, so a miss now fetches up to 255 earlier ones too.
  Together with terms on POS replies, that cut the lexicon messages of a cold cluster at 20 queries/s per
  node from 0.34 to 0.22 per query. Its p99 did not improve (49 ms before and 53 ms after, one run each).

## From the heap to the disk

The cache, also [compressed](small-budgets.md), held only the terms in use. On 200 machines a query still made 3.0 calls to decode.

| Option | Verdict |
|---|---|
| Terms in the SPO segments | Loads, compaction, copies and repair would all carry them, in a new durable format |
| A hash table by ID in a mapped file | No duplicates, but building it writes pages at random, and a cold star reads one page per term |
| Pages of 4 KiB in the order of the rows, in a temporary file | Chosen. A star reads one page, and the index takes 28 bytes of heap per page |

The term of an ID never changes, so no page can be wrong, only incomplete. Readers therefore take no lock: they copy a page and verify its
checksum, and one that was being overwritten reads as empty. An extent of up to 131,072 rows is built again once its misses and the change of
its row count reach a 64th of its rows, and it reuses the terms that it has.

In the setting of [forwarded lookups](forwarded-lookups.md), decoding fell from 2.07 calls and 0.65 rounds per query to 0.17 and 0.04.
The price is space: the files took 101 MiB per copy of a graph whose indexes and lexicon take 101 MiB, probably because an object's term is
repeated in each page that uses it. Leaving out the IRIs of objects was not tried. The files are also lost at a restart.

- **Commits.** The log now sends a commit's new terms to the replicas of its SPO rows, which costs no message. Beside 200 commits/s,
  decoding took 0.18 calls and 0.04 rounds. There is no run with complete pages and without this delivery.
- **Fetching misses** twice a second, and rebuilding extents, then took 0.8 calls per query. Misses are now collected for 5 s, and a rebuild
  uses the delivered terms. This was not measured again.
- **The old mistake again.** The builder first ran at background priority. With 24 nodes in one process on a saturated machine, all event loops
  stalled for up to 2.8 s during the build, and queries got 503. We suspect locks and safepoints that waited for starved builders. At the
  priority of requests, one such run had no stall. The lexicon's side still runs in the background, so a build is slow without idle CPU.

## A disk budget

At 12 billion triples on 48 machines, replicas take 13 to 18 GB of a disk of 23. One file for all SPO rows would have grown until 5% were free, and it could not shrink:
a mapped file cannot be truncated under readers without a lock.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Returning space | One immutable file per extent. Unmapping frees it, and a concurrent reader gets an empty page | Punching holes needs a native call and support by the file system |
| Budget | Half of the spare space, checked twice a second. The least recently read go first | A fixed share of the disk ignores loads and repairs |
| What to build | The extent of one random missed key per reply, so in the order of demand, and nothing unread | Everything: at that size about 5,700 extents per node |
| When | One extent of full size per 1,024 replies that lacked terms, after the first million rows | One per miss, until the budget is full. On [36 machines](stand-in-runs.md#36-machines), 500 remote reads a second then kept 6 cores and about 400 MB/s busy for the whole run |
| Replacement | Only of an extent that 65,536 misses have passed unread | Always of the least read one. With room for 200 of 5,700 extents, that would build forever and gain nothing |
| Size | Symbol tables per extent, whose subjects are mostly of one kind | Narrower IDs might save a tenth; not built |
| Restart | Built again, by demand | Keeping the files: a restart must discard [term IDs of lost commits](lineage.md) |

On 24 nodes with 5 million triples and three replicas, the files fell from 394 to 233 MiB, at the same 0.15 calls and 0.04 rounds to decode per query. That is one run each, and the shares
of the tables and of unread extents were not separated. Replacement under a full budget was not measured. The second build ran at a load average of 100 on 32 cores, and the event loops
again stalled for up to 2.9 s. Safepoints do not explain that: reaching all of them took 1.4 s together.

## Only the needed columns

On 201 machines, queries without copies made 9.1 calls and 0.87 rounds to decode, against 0.15 and 0.04 locally. **Their row terms were nearly empty.** By the time the copies had settled, the nodes had made
223,000 calls for them, or about 3,700 extents at 61 groups, which is 8% of their rows. A small graph completes them within a minute, and before that also takes 0.8 rounds. The calls then follow the number
of groups, as do the 9.2 for statements, for which the [replay](column-copies.md#replay) had predicted 9.4, and 5.3 on 48 machines.

Extents held the terms of all rows, also those that no query returns. They now hold only the columns, subjects or objects of one predicate, that replies need, and are rebuilt when another one becomes frequent.
Misses pay for bytes instead of rows. 18 nodes in one process, 5 million triples, no copies, 300 checked queries/s; one run each:

| Seconds of traffic | All columns: MiB; calls; rounds to decode | Needed columns |
|---|---|---|
| 0 to 12 | 33; 2.8; 0.84 | 39; 2.7; 0.83 |
| 12 to 24 | 117; 2.2; 0.74 | 88; 1.9; 0.67 |
| 24 to 36 | 199; 1.4; 0.52 | 141; 1.1; 0.41 |
| 36 to 48 | 221; 0.19; 0.06 | 144; 0.15; 0.05 |

So a budget covers 1.5 times the rows. `bench` reads most predicates, and a narrower workload should gain more. **At 12 billion triples this does not suffice**: a node's complete row terms would take about 8 GB instead of 13.

| Not built | Why |
|---|---|
| Only one replica of a range keeps its terms, which triples the coverage | Reads would leave their zone, and a wide step would reach up to three times the nodes |
| Replicas cache single missed terms outside the extents | By the Zipf weights it would hit about a quarter of the keys after ten minutes, and a round is saved only if all terms hit |
