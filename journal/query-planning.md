# Query planning: sampled joins, and plans cached by magnitude

## Problem

Parsing and planning cost more than a typical execution, so plans must be cached by shape. But one
constant is a hub and the next is rare, predicates are strongly correlated, and the data changes all day.

## Options

| Option | Outcome |
|---|---|
| Stored per-predicate statistics or characteristic sets | Not built. They need maintenance under commits and loads on every node, and say nothing about a constant |
| Execute samples through each candidate order | Not built. About 900 extensions of 64 seeks for 12 patterns, and a round trip each on a cluster |
| Choose the next pattern per batch at run time | Not built. It cannot repair a wrong first pattern |
| Exact pattern counts from the indexes, pairwise join sizes from 64 sampled rows, cached across shapes | Chosen |

The plan key is the count of each pattern rounded to a power of 4. Join sizes use the pattern with its
parameter replaced by a variable, so the plan does not depend on which rare constant came first. With a
cached plan, `--analyze` reports 0.07-0.5 ms of planning on a cold code path, and the planner takes
2-3% of the CPU in a profile of the interactive workload.

## Failure: sampling only the smaller pattern

In `?paper :journal ?j . ?j :name ?name` the names are the smaller pattern (435,000 rows), and only 2,142
of them belong to journals. The sample had none, so the join was estimated at 2,038 rows instead of
471,184, and a 17-pattern snowflake at 2 rows instead of 4,907. The planner now computes the effective
size of the sample, (sum of counts)^2 / (sum of squares), samples the other side too if that is below 16,
and keeps the more reliable estimate.

## Known weaknesses

- Sampled fanouts are means over skewed data. An 8-hop chain from one paper was estimated at 1.4 million
  rows where it had 39,000, and got hash tables that it did not need (39 ms).
- The reach of a transitive path is a guess from its first hop: 145 estimated against 1,958 for an
  ontology branch. The run-time choice of join method limits the damage.
- Cycles assume that the closing pattern keeps at least 5% of the rows; actual shares were 0.1-23%.
