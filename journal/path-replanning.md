# Replanning a path search that exceeds its estimate

## Problem

The planner estimates the nodes that a path reaches from its first edges and the average fanout. In the NCBI taxonomy it expects
280 descendants of Metazoa, and there are 345,295. So it walked down from that class to test a few hundred taxa, instead of up from them.
No statistic of fixed size tells a large subtree from a small one with as many children.

## Options

| Option | Outcome |
|---|---|
| Assume a larger reach, such as the square root of the edge count | Rejected. Every small subtree would look like a large query |
| Walk a bounded distance while planning | Not built. The reach would be part of the plan's key, so each short path query would walk twice, in rounds of its own |
| Expand both ends in turn | `ConnectionSearch` does so when both ends are bound. But the join order decides whether the second end is bound |
| A step that holds both plans | Not built. Stage placement and read-ahead would have to understand it |
| Restart with another plan | Chosen |

A search that has followed 1,024 edges and twice its estimate asks for the plan that assumes it to reach every edge. If that plan
still has the search, nothing changes. Otherwise the search continues until it has cost as much as that plan's estimate, and the query
restarts. With right estimates of the second plan, that costs at most twice the better plan. Meanwhile the search withholds its rows,
since a query that has returned one cannot restart. Both plans are cached, and the assumption reaches stages as one more measurement.
The reads of both runs pass through the same restricted and recording sources.

## Result

One node with 5.4 million quads from `convert_ontologies.py`; elapsed ms on a busy machine, one run each. Fuseki 5.6.0 gave the same answers.

| Query of `ontology-queries.txt` | Before | After | Fuseki | Virtuoso 7.2.16 |
|---|---|---|---|---|
| `few-in-labelled-clade` | 104 | 6.0 | 27 | 578 |
| `orders-by-kingdom` | 71 | 9.9 | 82 | 1,097 |

## Limits

A plan with stages or a `SERVICE` is not replaced, nor one whose earlier batches have returned rows. The outcome is not remembered,
so each execution repeats the abandoned part. When both ends are bound, a wrongly preferred direction still does four times the work of the other.
