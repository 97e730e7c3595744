# Computed terms: numbers in IDs, other terms in a table that spills

Times are medians of 7 runs in ms, on one node with 8 virtual EPYC cores and 10 million triples, over HTTP.
The two workloads are described in [analytic-cliffs.md](analytic-cliffs.md).

## Problem

BSBM's query 8 took 3.4 s on all products, and `--analyze` put nearly all of it into
`xsd:float(xsd:string(?price))`: 17 microseconds of thread time per row. Four causes added up.

1. A cast went through Jena's function registry, which built a new function object for each row.
2. A double, a float or a quotient had no ID unless its text had at most 12 digits. It was formatted, entered
   into a table under the query's one lock, and parsed again by the next step.
3. Any variable that an expression or aggregate read counted as compared by ID, so every computed value was
   looked up in the lexicon.
4. The table was on the heap, so `ORDER BY STR(?o)` over 20 million statements failed on a 1 GB node.

## Options for numbers

| Option | Outcome |
|---|---|
| Typed columns (`double[]`) beside the ID columns | Not built. Every operator, the spill format and the exchange between nodes would need a second column type |
| Round computed doubles to the 12 digits of an inline ID | Rejected: it changes results |
| Pack the value into unused tags of the ID | Chosen |

Four tags give 60 bits, which hold any double between 2^-64 and 2^64 exactly. Four more hold a quotient as
numerator and denominator, so `AVG`, `?a / ?b > c`, `FLOOR(?a / 10)` and sorting by a ratio need no
`BigDecimal`. The 24 digits that Jena gives are computed only when the text is needed. These IDs count as local
and not canonical, a distinction that the engine already had.

## Gains

One commit changed all four causes, so the rows show queries that each isolate a cause, not separate builds.

| Query | Main cause | Before | After |
|---|---|---|---|
| BSBM BI 8, all products | Casts, lexicon lookups | 3,359 | 177 |
| `AVG` and `SUM(?p / ?q)` for 90,000 groups | Quotients | 582 | 83 |
| `SUM(?weight * ?q)` on 17-digit doubles | Jena's parser | 380 | 54 |
| `GROUP BY` year, month and hour | `HOURS` went to Jena | 1,111 | 44 |
| `FILTER(ABS(?x - ?y) < 3)` on 1.4 million rows | `ABS` went to Jena | 159 | 43 |
| `ORDER BY STR(?text) LIMIT 10` | The lock | 313 | 101 |

Evaluating arithmetic and comparisons a column at a time (`ColumnKernels`) then took the `ABS` filter from 37 to
26 ms. A row that a kernel cannot decide from IDs gets 0 and goes to the evaluator tree, so the kernels need no
error semantics of their own. They gain nothing where an operand must be decoded.

## Spilling

The table has 32 partitions, each a log of records and a hash index in blocks from the query's memory, which are
mapped files past its limit. A batch is deduplicated before any lock is taken. `GROUP_CONCAT` keeps each group's
strings as a linked list in such a log. Storing only IDs and decoding at the end would be smaller, but would move
the decoding from the parallel input phase to the output.

Spilling alone did not bound the heap. Each thread of a sort held the keys of a whole partition, and `BIND` and
`GROUP_CONCAT` grew buffers of up to 64 MiB, which ended nodes with small heaps. Terms are now decoded and stored in
parts of 1 MiB, and one thread at a time may hold large sort keys (`SortKeyPermit`). The price is that such sorts
create their keys serially.

## The late deadline

A `COUNT(DISTINCT *)` that had spilled ended 4.3 s after its timeout. The deadline was checked every 16,384 rows,
but not while a mapped table was copied or rehashed, and the files were unmapped before the error was sent.
Writes to a mapped file now check the deadline every 16 values, and large files are deleted on another thread.
The query now ends 0.6 to 0.8 s late, against 0.7 to 1.0 s with a check every 256 values. The rest was not traced.

## Not done

Subtracting two dateTimes still goes through Jena, at 7 microseconds per row.
