# Counting runs and matches instead of producing their rows

## Problem and method

Sparqloscope took a fifth of Virtuoso's CPU time, where a thirteenth was the target. Of 101 queries, 35 count a join of whole predicates and 27 aggregate
a scan with few distinct values. Profiles showed that both kinds spend their time on rows that differ in nothing that the query reads.

Figures are CPU times of one node's process with 20 million generated triples, on 11 cores of an overloaded machine. They include the compiler and spinning helpers.
The two largest exports were left out. Virtuoso 7.2.16 ran once, with one thread per query. Commit 404b015c and the new build ran three times each, interleaved.

## Roofline

| Work | Least work | Limit | Before | After |
|---|---|---|---|---|
| Aggregate 1.3 million rows with 1,400 values | One verified block and one search per run, about 0.3 µs | 0.4 ms | 8 to 12 | 1.2 to 3 |
| Count a join of two predicates of 1.4 million rows | Decode each key, about 2 ns, and touch one cached counter, about 2 ns | 11 ms | 54 | 21 to 29 |
| Count the distinct subjects of 20 million rows | Decode one column and compare neighbours | 50 ms | 311 | 75 |
| A string function of 408,000 labels | Two overlapped cache misses and a checksum per term, about 100 ns | 40 ms | 110 | 110 |

## Result

| Geometric mean, ms | Queries | Before | After | Virtuoso |
|---|---|---|---|---|
| Aggregates of one scan with long runs | 27 | 7.9 | 0.48 | 111 |
| Joins | 31 | 117 | 37 | 259 |
| Joins with a table of all types | 4 | 413 | 57 | 514 |
| Groups and distinct counts of many values | 4 | 155 | 27 | 1,900, with a timeout |
| String functions | 11 | 137 | 120 | 836 |
| Paths | 3 | 25 | 18 | 563, with a timeout |
| Small queries | 11 | 0.14 | 0.15 | 0.43 |
| Others | 10 | 45 | 28 | 220 |
| Virtuoso's time over ours, on the 99 that it completed | | 5.3, 5.0, 4.4 | 18.8, 16.6, 17.9 | |

Much of that comes from the generated graph, whose numbers and classes repeat often. The 102 analysts' queries, which guided no change, gained a factor of 1.8 with equal answers.
The working day's 13 shapes went from 19.7 to 14.5 elapsed ms in one run each. Most queries of BSBM and on ontologies did not change.

## Changes

Each row names a query that the change dominates. These are single runs, and the changes were not switched individually.

| Change | Query | Before; after, ms |
|---|---|---|
| A cursor returns one row for a run within a block (`RunCounts`) | Count of a predicate; of all statements | 7.5; 2.9 and 32; 19 |
| It skips the blocks of a run. The graph must still be checked, so `ZoneMap` knows the zones in which that is constant | The same | 2.9; 0.5 and 19; 1.4 |
| SUM and AVG accept weights, with the two above | `SUM(ABS(?o))` | 10.6; 2.7 |
| A join that reads only its key builds a bit or a byte per key (`KeyCounts`), and switches to that five times earlier | EXISTS of two predicates | 83; 23 |
| Weights multiply, also through OPTIONAL | OPTIONAL of two many-valued predicates | 144; 33 |
| Exact positions from the range of each tag and template (`KeyRanges`) | EXISTS in the types of all subjects | 266; 44 |
| Groups and distinct values inside a sorted batch are in no other batch, and need no hash table | Distinct objects; count per title | 402; 64 and 80; 33 |
| Costs know which variables are only counted (`UnreadVariables`) | MIN and MAX of IRIs over a join | 422; 156 |
| A lookup in an existence test passes on its matches in rounds | BSBM 7, second-level type | 32,284; 4,380 rows |
| A boolean is cast to a number without Saxon | `SUM(xsd:integer(STRSTARTS(..)))` | 244; 102 |

Checking a graph variable once per batch, and comparing the candidates of an existence test by columns, were not measured alone.

## Wrong guesses and rejected options

- **Merging by subject** was the plan for the four slowest joins. Their cost was not hashing as such: subjects of several kinds differ in too many bits for exact positions, so each probe compared a key after a cache miss. No merge was built.
- `KeyRanges` first allowed 64 templates and gained nothing. Accession numbers that mix letters and digits create thousands of templates with a few IRIs each, so its table now grows.
- The first costs made counting a row cheaper than probing with it, so the planner counted the larger side, and one join went from 35 to 65 ms.
- The index has the number of distinct prefixes before each block, which would answer distinct subjects at once. It is only a hint, covers all graphs and ignores other runs, so those counts still decode one column.
- Decoding terms in the order of their shards was estimated at a fifth of the time of string functions, and not built.

A weight has 49 bits, so that those of a batch can be added. Such a count could not finish before, and is now refused. Up to 256 equal doubles are added one by one, since a product is rounded differently.

## First pass

The target of 1.5 times a warm pass is **missed**. The first pass makes the compilers work for 8 s, twice as long as all queries take warm. CPU seconds outside the compilers:

| Start | First pass | Fourth pass | Ratio of the geometric means |
|---|---|---|---|
| No warm-up, the default below 1 GiB of data | 10.9 | 4.3 | 2.7 |
| `--warm-up 20s` | 6.3, 7.9, 6.7 | 3.9, 4.0, 3.9 | 2.2, 2.0, 2.2 |
| With 11 large queries in that warm-up (kept) | 5.3, 6.5, 5.3 | 3.5, 4.3, 3.8 | 2.0, 2.2, 1.8 |

Small queries are not fully compiled in the fourth pass either. The effect of the large queries on the warm-up of short ones was within the noise.

## Peers on other workloads

Where the answers agree, two of BSBM's instances take more than twice Virtuoso's CPU time: query 1 (29 against 13 ms), and query 7 on the smallest type (3.5 against 1.4).
Query 1 estimates 768 rows for a join of 22,836. Its products come from a lookup of product types, but their selectivity is sampled from the subjects of all types.

Fuseki finished 22 of the 32 ontology queries within 3 s, with our answers, and took at least twice our time on each. Of the other ten, Virtuoso gave our answer to five and was faster on none of them.
