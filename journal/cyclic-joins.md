# Cyclic joins on a cluster

## Problem

Counting triangles among 300 million skewed edges did not finish in 40 s. Two joins list every open path, and exchange those or probe a table of all edges with them. `Intersect` avoids the paths
on one node, but needs the degrees of both ends of each row, and stages ran it with whole tables on every node.

## Options

N is the number of edges.

| Option | Rows exchanged | Outcome |
|---|---|---|
| Two joins, in pieces whose tables fit the heap | N and all paths | Kept for few paths |
| Attach both degrees to each edge, and extend it at the smaller end | 2 N, and the sum of the smaller degrees | Not built. That sum is 10 to 30 N in skewed graphs, by estimate, and is stored until the next stage pulls it |
| A grid over two variables | N (1 + 2 k) for k² cells | Not built. Each cell has N / k rows of both tables, too many for a task |
| A grid over all three (chosen) | 3 k N for k³ cells, of which 3 N are stored | The known HyperCube partitioning, with a worst-case optimal join in each cell |

`CyclePlacer` finds a join on x that binds z, followed by a join on y and z, also within `Intersect` and across filters. The tables may be any pipelines. A longer cycle is closed
this way in its last two joins, so its earlier paths are still listed. The lengths of the grid minimize the time of a node, with tables that fit a task. If the edges come from few nodes, relay tasks first
spread the buckets, because several cells read each. `CycleJoinStep` sorts the matches of each key, and gallops through the longer list.

The grid is chosen from 0.5 estimated paths per copied row, or 3 if both tables could be broadcast. The estimate of the graph below was a fifth of its paths, so the threshold is low.

## Measurements

Two million edges among 200,000 vertices, both ends drawn as the cube of a uniform number: a billion paths and 1,897,029 cycles, which a separate program confirmed. Twelve local nodes on a busy machine:

| | First run | Later runs |
|---|---|---|
| 0.5.0 | 29.4 s | Not run |
| Grid of 18 cells | 8.8 s | 2.7; 2.4 s, with 15 MB of edges and 4.8 s of CPU time |

**The grid has not run at full size.** By calculation, 300 million edges need about 400 cells and 23 N copied rows: 35 GB, or 6 s of each of 42 links, and twice that beside short queries. So the grid is chosen
only from about 12 paths per edge. `large-triangles` of `bench` has three, and keeps its joins, which took 22.8 s there.

## Remaining

- The three inputs of a self-join are scanned and stored three times. One output could serve all faces of a cubic grid.
- A cell with a hub takes longer than its rows suggest, and is then repeated in vain. The streamed face could be split by its senders.
- The join order is chosen without the grid, and an underestimate of the paths is noticed only when their stage has ended.
