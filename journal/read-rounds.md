# The rounds and calls of a short query

## Problem

At full size, `bench`'s 4,000 random shapes on `generate --compact` took 2.7 to 2.9 read rounds and 8.3 to 8.8 calls per query. The targets are 1.6 and 4.

## Causes

Measured on 14 nodes with one replica each, which are as many replica groups as at full size: 10 million triples, no copies, small caches, no commits, and the last 6,000 queries of a run. Each query printed its trace.

| Method | Rounds; calls, before | After | Cause |
|---|---|---|---|
| `query.fetch` | 1.46; 5.15 | 1.54; 5.27 | The depth and width of the shapes |
| `query.fetchConstants` | 0.40; 0.52 | 0.41; 0.52 | 40% of the queries start from a minted constant, whose lookup is the first hop |
| `lexicon.getTerms` | 0.24; 0.80 | 0.23; 0.70 | 0.17 rounds for recurring long literals, which [are not stored](stored-terms.md) and were not yet cached; 0.05 for IRIs of objects |
| `query.read` | 0.09; 0.14 | 0.03; 0.09 | Range filters that bypassed a fetched star |
| `query.statistics`, `query.estimate` | 0.05; 0.12 | 0.02; 0.05 | Counts for frequent objects |
| All | 2.27; 6.8 | 2.24; 6.7 | |

So the small cluster had little to remove. The rest appeared only at full size:

- `lexicon.findIds` took 0.27 rounds, against 0.015 here, since the [IRI templates were exhausted](template-cutoff.md). That also minted many IRIs of results.
- Hedges were 8% of the fetch calls, and 0.4% to 0.5% of the queries ran twice.
- Guessed plans searched the text index, for 0.03 to 0.05 rounds. They no longer do.

With 12 billion triples on 48 machines (2a98c031, one run), a query of the working day then took 2.39 rounds and 7.1 calls, with a p50 of 12.9 ms and a worst p99 of 60.
Of those, fetches were 1.62 and 5.3, constants 0.41 and 0.5, and `lexicon.getTerms` 0.30 and 1.0. At the peak it cost 2.9 ms of CPU time, against 3.6 before.

## Limits

The same cluster, with the width up to which [replicas forward](fetch-tree.md#width) set to each extreme. One run each.

| Who forwards | Rounds | Without result terms | Calls | Without result terms |
|---|---|---|---|---|
| Nobody: the coordinator merges all keys | 3.01 | 2.79 | **6.2** | **5.4** |
| Levels of up to 2 replicas, as built | 2.24 | 2.02 | 6.7 | 6.0 |
| Everybody | **2.16** | **1.93** | 8.2 | 7.5 |

**With these shapes and this placement, 1.6 rounds and 4 calls are out of reach, even singly.** Without any decoding, their depth takes 1.9 rounds, and their keys take over 5 calls when fully merged.
The build is within 0.1 rounds of the one extreme and 0.5 calls of the other. Calls follow the number of replica groups: 4.2 on 21 nodes with three replicas, and 10.8 to 12.2 on 200.

## What remains

| Idea | Expected gain |
|---|---|
| Keep the neighbours of a subject in its replica group, or use fewer groups with more replicas | The only way to 4 calls |
| Store recurring long literals once per segment | Up to 0.17 rounds and 0.5 calls while caches are cold. Large caches hold the 1,024 texts of this graph anyway |
| Compute the IDs of minted constants from their hash | 0.4 rounds, for another dictionary |
