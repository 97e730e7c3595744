# Responses that do not reveal hidden terms

## Problem

All graphs share one lexicon and one set of statistics. A join of `VALUES` with 40 guessed terms returned the 20 that a hidden graph had first,
because they have stored IDs. We had thought that this takes a write grant. The goal: the content of a [restricted user's](graph-permissions.md) response is a function of
the request and the readable statements. Other users pay nothing, and short queries at most 5%.

## Options

| Option | Assessment |
|---|---|
| Give a query's term its stored ID only if a readable statement has it | Not built. A writer makes the guess readable, and its old ID then sorts first. Plans still follow hidden counts |
| IDs that are a keyed hash of the term | Not built. 58 bits collide among billions of terms, and loads and stars lose their locality |
| A lexicon and statistics for each audience | Not built. A term would no longer have one ID |
| Sort only the final rows | Incomplete: a subquery's `LIMIT` or an aggregate turns order into content |
| **Make every operator that observes order independent of it** | Chosen. `Determinism` selects a second translation of the query, so plans and operators stay as they are |

## Channels

All but the first were found by reading the code.

| Channel | Change |
|---|---|
| Row order, ties of `ORDER BY`, `LIMIT`, `OFFSET`, `CONSTRUCT`, the Graph Store, the resource view | The projected variables become further sort keys. `MIN` and `MAX` already had a total order, and `REDUCED` removes nothing |
| `SAMPLE`, `GROUP_CONCAT` | The least value; sorted strings. A concatenation has no partial phase in stages. Over a sorted subquery it keeps that order |
| `SUM`, `AVG`: with 1e16, 1 and -1e16 beside the guesses, the rounding tells their order | Exact sums, also between stages. No eager aggregation, which would round its parts |
| `DESCRIBE` skipped resources without an ID, which moved the bounds of its batches | They stay in the batch |
| `BNODE()` had a counter in its label, and the state of `RAND()` can be derived from its values | Both pass through a keyed hash, for all users. An update with a blank node in its template sorts its solutions |
| Export, change feed, diff | The same sorter, outside a query |
| A 403 named the first forbidden graph, and graphs without an ID were checked first | Checks by ID name no graph, except in a load, which has its document's order |
| Undo named the first conflict in key order, and a SHACL report had the first 100 results | The last conflicting commit; the least 100 results |
| Completion read a bounded number of IDs, so hidden IRIs displaced readable ones | A complete search: of the user's graphs if they are small, and otherwise of POS |
| A loader received raw IDs in graph names, blank quads, key samples and receipts | Encrypted with the nodes' secret. A keyed permutation of each ID would not do for the samples, whose selection shows their order |

## Cost

`benchmarks/restricted_order.py`: one node, a million readable statements among 6.1 million, one client. CPU time of the server per request, as medians of alternating
intervals: 31 for the first four rows and the sixth, and otherwise 5. The machine was busy, and two runs differ by 3 to 5%.

| Request | Storage order | Sorted | Median ratio |
|---|---|---|---|
| 1 row | 0.18 ms | 0.19 ms | 1.00 |
| 8 rows | 0.24 ms | 0.25 ms | 1.04 and 1.07 |
| 8 rows with `ORDER BY` and `LIMIT` | 0.23 ms | 0.22 ms | 1.03 and 0.98 |
| 125 rows | 0.43 ms | 0.47 ms | 1.08 |
| `LIMIT 10` of a join with 250,000 rows | 0.4 ms | 99 ms | 318 |
| `LIMIT 10` of a million statements | 0.25 ms | 77 ms | 309 |
| A million rows | 610 ms | 940 ms | 1.5 |
| `SUM` of 250,000 doubles | 70 ms | 143 ms | 2.1 |
| 31,250 concatenations | 150 ms | 215 ms | 1.3 |
| Export | 840 ms | 1,210 ms | 1.5 |
| Completion of predicates | 7 ms | 20 ms | 2.7 |

Decoding a run of equal IDs once took the second `LIMIT` from 173 to 77 ms. With remote terms, a sort would decode one key per round and the result the rest, so a small
result now fetches all its terms in the one round that it needed before. Large sorts of remote terms were not measured.

## Why an early LIMIT cannot be kept

Let a pattern have n readable matches, and let a method return k of them after reading m < n. Hidden commits can mint the same terms earlier in any order,
which permutes their IDs within a shard, so two stores with equal readable statements can present different matches in the m positions read. To answer both
alike, the method must identify the chosen matches by their terms, and no index orders statements by term. So it reads all n. Such an index would need a
second copy of the statements with their text as keys.

A bound on the rows read would keep `LIMIT 10` quick, but a writer can exceed any bound with padding. So the default reads everything, and `--storage-order` lets an
administrator choose the speed for a role.

## What remains

- **Time and limits.** A term without an ID needs no lookup, hidden rows are read and skipped, and plans follow shared counts. Equal times would need a separate store per audience,
  or every request delayed to its worst case, which is a scan of all hidden rows.
- **Sizes of a loader's sealed messages.** The number of receipts is that of the touched ranges. They are padded to a power of two from 16 KiB.
- **`SERVICE`.** The plan decides which readable terms a call carries, and their order follows the IDs. The blank nodes of one response share a prefix. Independent calls would need a fixed
  join order and a sort before each `SERVICE`, which was not built. No host is allowed by default.

## Checks

`RestrictedOrderTest` requires equal bytes from one node without hidden graphs and from a cluster with hidden terms, random plans and forced stages.
`GraphPermissionsTest` does so for the other routes, and shows that the responses differ with `--storage-order`.
