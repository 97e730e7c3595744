# Terms stored with the rows

## Problem

On 48 machines with a billion triples, decoding cost a short query 0.45 to 0.55 rounds and 1.6 to 2.3 calls, a quarter of all its calls. The [row terms](row-terms.md) were a cache:
they filled by demand, would have needed hours at full size, and were lost at each restart and move.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where | A section inside the SPO segment | A derived file per segment can be deleted when the disk fills. But staging, seals, copies of loads, transfers and the manifest would each have to know it; bytes inside the segment pass through all of them unchanged |
| A load's source | The task that encodes a final segment fetches its terms from the lexicon: once for all replicas, in batches of about 1 MiB | The parser has the bytes, but they would travel through the sorted runs and the shuffle, which would grow by 11 to 17 bytes per triple, from 13 |
| A commit's source | The log, which brings a commit's new terms to its SPO replicas. A flush starts a fetch of the others, and the next compaction stores those | Waiting for the fetch would make checkpoints depend on other nodes |
| A nearly full disk | A replica drops the terms of a load's further segments once that load has taken half of its free space | Keeping all. The load of 12 billion triples left the median node about 5 GB at its peak without terms, and two nodes nothing; all terms take about 3.5 GB. By an estimate, half of them now remain there |
| Key of a term | The row: 2 bytes per term, with its length | Sorted IDs took 10 |
| Damage | The page reads as empty, and nothing is repaired | Treating it like a block would make a node with the only copy refuse to start, for data that the lexicon has |
| IDs that a rewind reuses | A term counts only if a live row of its block has its ID. Such a row keeps its meaning, so nothing has to be deleted | Deleting all terms at a rewind loses them for good |

## Size and cost

10 million triples. CPU time is from one process with a local lexicon, on a busy machine; messages add about 0.05 µs per triple at 14 replica groups (an estimate).

| | `generate --compact` | `generate` |
|---|---|---|
| Stored terms per row | 0.19 | 0.23 |
| First version, bytes per row | 8.0 | 9.1 |
| With namespaces, and without recurring literals | 3.7 | 7.4 |
| With bounded batches, as built | 4.2 | 8.3 |
| CPU ns per row; of that, reading the lexicon | 230; 68 | 345; 113 |

- **Recurring literals.** The compact graph draws its long texts from 1,024 values, whose copies took 2.9 bytes per row. A long literal that recurs in a segment is now left to the caches of the queries' nodes.
- **Namespaces.** Symbols have at most 8 bytes, so an IRI with 14 random letters took 24 bytes. The lexicon now has [namespaces](compact-blocks.md#namespaces-in-the-lexicon) too.
- **IRIs of objects** are not stored. They would double the number of terms, and add about 2.5 bytes per row.
- **Memory.** With fixed batches and pages, long literals could take about 90 MB per merging thread, against a budget of 11 MB on a small heap. Batches now adapt to the terms, and a section is bounded.
  That cost bytes, probably because the tables are trained on the first batch, and the segments of so small a graph mix several kinds of subjects.
- Segments with under 16 KiB of terms first got no tables. Their pages then overflowed; the threshold is now below one page.

## Decoding

On 6 nodes with one replica, 2 million compact triples, no copies and random join shapes, a query took 0.24 rounds and 0.52 calls to decode, both directly after the load and after a restart of all nodes (one run each).
**The aim of 0.05 rounds is missed**, presumably for the IRIs of objects. There is no run without stored terms in that setting; at full size, decoding took 0.66 rounds and 3.2 calls without them.

## Checks

The simulation's loads store terms, and every local read of SPO compares the terms of all its rows with the model. A compaction that took the neighbouring term failed 4 of 4 seeds.
`StoredTermsTest` covers each path, reused IDs and damage, and `CommittedTermsTest` the fetch after a flush.

## Backfill

The cache gave every row its terms eventually. `TermBackfill` restores that for segments without a term section: when no other compaction is due, a replica fetches the terms of one SPO partition, and then rewrites it.

- **Not at the import** of a moved range, which would make moves and repairs wait for the lexicon. For the same reason no compaction waits for a fetch.
- **A compaction before the backfill** stores no terms if an eighth of its rows lack them. The few terms of its other inputs would make the output look complete.
- **Free space** must be 1.5 times the SPO order, so that the backfill does not undo what a load has dropped for lack of space.
- Single terms that are missing from a segment with a section are not found again.

`CommittedTermsTest` upgrades a simulated cluster with restarts, and compares all attached terms with the model.
With real processes, a node with 3 million triples and no stored terms grew to four nodes with one replica. In five runs of 15 s after that, replies had 20%, 44%, 69%, 70% and 72% of the terms that they looked for.
At full size, where loads store the terms, they have 69%. The backfill has not run on separate machines.

## Next

- **Results that are minted object IRIs** still cost a round: 0.06 per query. Forwarding them to the lexicon as leaves of the fetch tree would save 0.05 rounds but add calls, so it was not built.
- `Star.decodedPredicates` is still sent, but no replica uses it.
