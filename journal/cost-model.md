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

## Remote lookups and output rows

These stayed apart at first: a remote key cost 320 ns for the join order and 700 ns in a stage, a remote match 12 and 100 ns, and an
output row 8 and 20 ns. On six local nodes without read copies, one node looked up 6,584 subjects with 7,927 and with 77,444 matches.
Three runs of 100 queries on a busy machine, less the scan of the keys and the idle nodes' CPU time:

| | CPU of all nodes, ns | Elapsed, ns |
|---|---|---|
| Key | About 1,200 | 500 to 780 |
| Match | About 100 | 42 to 58 |

So the join order had counted elapsed time and the stages CPU time, which is twice as much, and neither had the ratio of a key to a match. `Costs` now has
the CPU time, halved for an idle machine: 640 and 48 ns. The join order divides it by two cores. A stage's output row is the common 8 ns plus one
probe for its later steps, which is the former 20. The effect on the plans of large clusters was not measured.

The join order still estimates exchanges without the shape of the cluster.

## Tests

`GoldenPlanTest` records the plan of a match and a near match for each rewrite, on one node; stages have no golden plans.
One first case had 300 rows against a threshold of 307, so the sampled estimate decided its plan; cases must be far from thresholds.
The differential test forces other plans by distorting row counts. It passes a function to the engine's constructor, and keeps all state itself.
