# One table of costs

## Problem

Join ordering counted in scanned rows, the division into stages in nanoseconds, and two operators had numbers of their own.
A seek was 40, 50 or 200 depending on the file, and nothing showed whether they agreed.

## Decision

`Costs` has each unit cost in nanoseconds. A scanned row was measured at 3 to 5 ns ([execution](query-execution.md)), so the
planner's constants and every threshold on a plan's cost were multiplied by 4, which changes no plan. The sides then nearly agreed:

| ns | Join order | Stages | Operators and paths | Now |
|---|---|---|---|---|
| Hash build | 32 | 35 | | 32 |
| Hash probe | 12 | 10 | | 12 |
| Seek | 200 | 200 | 120 to 160 | 200 |
| Exchange of a row | 56 | 36 per value | | 54; 36 per value |

These are the old estimates, not new measurements. The effect on speed was not measured.

## Still apart

A remote lookup costs 320 ns per key for the join order and 700 ns in a stage, and an output row 8 and 20 ns. The stage's
figures include contention for the same few replicas and a share of later steps. Merging them would change plans on large
clusters, which needs measurements there. The join order also still estimates exchanges without the shape of the cluster.

## Tests

`GoldenPlanTest` records the plan of a match and a near match for each rewrite, on one node; stages have no golden plans.
One first case had 300 rows against a threshold of 307, so the sampled estimate decided its plan; cases must be far from thresholds.
The differential test forces other plans by distorting row counts. Its random logic is in the test, and `Statistics` keeps one setter for it.
