# A fourth statement order (PSO)

## Problem

Without PSO, a scan of one predicate arrives sorted by object. A subject star over whole predicates then
needs a hash table per pattern, or a seek per subject. With PSO it could be a merge with no table.

## Experiment

Commit 4a0b0b5 (branch `experiment/pso`) stores PSO as a fourth order. Dense lookups by subject use it
and merge, and the cost model treats them as merges. Compared with its parent, alternately, on 20
million generated triples, 3 nodes on one 8-core EPYC virtual machine, a new load for each run:

| | Three orders | With PSO |
|---|---|---|
| Load, seconds | 25.3, 23.9, 24.5 | 27.3, 26.4, 27.4 |
| Store of one node with its lexicon, MB | 513, 512, 511 | 561, 578, 573 |
| 13 analytic shapes, geometric mean of the best of 5, ms | 27.2, 27.6, 27.4 | 29.5, 27.6, 30.4 |

In the second run, subject stars gained (busiest journals 36 to 26 ms, triangles 67 to 40 ms) and
queries that group or join by object lost (most cited papers 29 to 69 ms).

## Decision

Three orders. PSO costs 10% of load time and 11% of disk, adds a third to the keys of every commit, and
gained nothing overall. The expected large gain did not come: the concise hash table already joins at
close to scan speed.

The comparison favours three orders somewhat. The planner does not track sort order across steps, and
both sides still had the fault that kept unsorted input merging (query-execution.md). A planner that
chose orders per step could keep the gains without the losses; that was not built.
