# Compact blocks

## Problem

12 billion triples with three replicas nearly fill 42 disks of 24 GiB, and left no room for terms beside the rows. The three index orders took 12 of the 21 bytes per triple.
A column of a block had one code width, so a leading column paid 5 to 7 bits for a value that rarely changes, and every object of SPO paid for the widest predicate.

## Options

Bytes per row, computed from every seventh block of 10 million generated triples. Each option includes run lengths, except the last column, which was built. Headers and the index add 0.36 per order.

| Column | Before | Run lengths | Linear model | Elias-Fano | Grouped by the preceding column | Elias-Fano or grouped, without run lengths |
|---|---|---|---|---|---|---|
| SPO: subject | 0.82 | 0.34 | 0.34 | 0.20 | | 0.20 |
| Predicate | 0.81 | 0.81 | 0.81 | 0.73 | | 0.81 |
| Object | 3.47 | 3.47 | 3.47 | 3.45 | 2.40 | 2.40 |
| POS: object | 0.65 | 0.44 | 0.39 | 0.25 | | 0.26 |
| Subject | 2.18 | 2.18 | 2.02 | 1.78 | 2.17 | 1.78 |
| OSP: object | 0.58 | 0.38 | 0.34 | 0.20 | | 0.21 |
| Subject | 2.36 | 2.36 | 2.21 | 1.95 | | 1.95 |

Elias-Fano makes run lengths unnecessary: a repeated value costs one bit. Adding 2^width at each descent lets one sequence span the subject lists of several objects.
Either encoding must save a bit per row, or the column stays plain. Messages, backups and the sorted runs of loads stay plain too, because they are read once.

## Result

`generate --compact`, 10 million triples; CPU time, with old and new running at the same time on a machine with a load average of 300, which about triples all times. Two runs each.

| | Before | After |
|---|---|---|
| Bytes per row: SPO; POS; OSP | 5.42; 3.15; 3.42 | 4.02; 2.46; 2.72 |
| Encoding, ns per triple in three orders | 167, 172 | 271, 241 |
| Seek of subject and predicate, ns | 1,635, 1,554 | 1,718, 1,668 |
| All statements of a subject | 1,829, 1,791 | 2,070, 2,071 |
| Seek of a POS key | 1,906, 1,797 | 1,825, 1,733 |
| Dense sorted seeks | 460, 422 | 632, 620 |
| Scan, ns per row: SPO | 9.6, 9.6 | 17.8, 16.2 |
| POS | 4.0, 3.8 | 6.4, 6.4 |
| SPO for one predicate, per match | 31, 27 | 49, 48 |

**The aim that no read gets slower was missed.** Single seeks are within a sixth, but bare scans of cached data take 1.7 times as long: Elias-Fano needs about ten instructions per value, against five.
Five large joins of `bench` on one node took 88 instead of 82 ms of CPU time each, of which 19.8 instead of 16.2 in segments (one profile each). We accepted that for the space.

- Bisecting rows with a select per step made seeks 20 to 40% slower. They now jump to the rows of a high part, and skip constant columns.
- A loop per word without a trip count, specialized for sequences without low bits, did not speed up scans (POS: 7.1 ns), and was removed.
- Decoding the objects group by group, instead of row by row, gained nothing measurable either.

## Namespaces in the lexicon

A symbol has at most 8 bytes, so each IRI spent four or five codes on its namespace, and those symbols displaced the ones for local names. The table for resources now also has up to 64 namespaces,
whose index is a term's first code, and packs a UUID that follows into 16 bytes. The lexicon of 10 million triples in one file, two runs each:

| | Bytes per triple: before; after | CPU ns per term to write | To read |
|---|---|---|---|
| `generate` | 10.28; 9.36 | 956, 889; 805, 748 | 272, 229; 219, 240 |
| `generate --compact` | 4.89; 4.48 | 586, 506; 513, 475 | 157, 181; 192, 175 |

The first version took everything through a term's last slash, and found no namespace for IRIs like `…/411/entity`.
With both changes, a replica of `generate` takes 18.7 instead of 22.4 bytes per triple at that size, without [stored terms](stored-terms.md). The aim was a quarter less.

## Next

- A symbol table per class of literal, such as prose, sequences and keys, was estimated to save another 0.6 bytes per triple. `SymbolTable` could select it by the first code, as it does the namespace.
- Unpack the high parts with the Vector API, once it leaves incubation.
- The bases of the predicate and object columns take 0.7 bytes per row of SPO, and headers and the index 1.1 per triple. A dictionary of predicates per segment would save about half of the former.
