# Finding and removing cliffs in analytic queries

## Problem and method

The engine was 4.8 times faster than Virtuoso on the shapes it was developed with, and 1.6 times on BSBM's
business intelligence queries. Workloads that it has not seen matter more than either, so four sets of queries
were run against both stores, and each bad ratio was traced to a general cause:

- BSBM's 8 queries on 10.1 million triples, with product types of all four levels.
- 56 queries on a skewed social and shop graph of 9.1 million triples without templated IRIs: stars, chains,
  cycles, aggregates, string functions, negation, paths and large results.
- 85 queries on that graph that say simple things in awkward ways.
- 400 random connected patterns of 3 to 11 triples, each run once as a new shape.

Times are medians in ms over HTTP, on one node with 8 virtual EPYC cores on a shared host. Separate runs of
the same build differ by up to 30%. "Switched" means that the change was turned on and off at run time in one
process, with interleaved runs. Expressions are in [computed-terms.md](computed-terms.md).

## Changes

| Change | Query | Before | After |
|---|---|---|---|
| Divide batches among threads by estimated work (switched) | BSBM, geometric mean of 14 small and medium cases | 12.5 | 8.8 |
| | BSBM 7: NOT EXISTS for 1,000 rows | 38 | 13.5 |
| Eager aggregation, with the change above | BSBM 4, second-level type | over 5,000 | 296 |
| | Count of a star of three many-valued predicates | 297 | 50 |
| Sample sort, and serialization on several threads | 500,000 rows by name | 1,340 | 195 |
| Serialization on several threads | 500,000 rows, 199 MB of JSON | 757 | 342 |
| Sort cutoff in the lookup | Newest 20 of 500,000, with a join | 20 | 9 |
| Hash tables built in partitions | Anti-join of 1.4 million rows with themselves | 52 | 35 |
| A small hash table turns the probing scan into lookups (switched) | BSBM, the 14 cases | 9.1 | 8.8 |
| Join on a computed key | `FILTER(?x = ?y)` on 50,000 prices | over 3,000 | 45 |
| | The same on dates | 965 | 34 |
| Filters on group keys move below the grouping, and listed subjects are looked up | `HAVING(?p = <a>)` | 83 | 1.5 |
| `STR(?s) = "iri"` limits the scan | On `?s ?p ?o` | 74 | 1.8 |
| LIMIT in a subquery avoids hash tables | 10 rows of a 4-hop chain | 32 | 3.9 |
| Search for a regular expression's required text first | `tea[a-z]+ (s\|t)`, ignoring case | 132 | 50 |
| Drop a leading `.*` | `.*(tease\|hose).*` | over 3,000 | 180 |

The largest general gain was the least expected. A seek counted as 4 rows of work where it costs over 100, and a
batch moved to another thread only as a whole, so queries of 5 to 50 ms ran mostly on one core. Parts three times
larger than 25,000 work units gave 10.3 instead of 8.8 ms; parts a third as large gave 9.8 instead of 10.3 in
another series. The constant is now 12,000.

Eager aggregation is a rewrite that the planner tries for each part of the join that one variable connects to the
rest. The alternative, weights on all rows, already exists for counts, but the planner cannot see its effect and
it does not extend to sums. The rewrite is not free of regret: a join of 300,000 rows that it reduced only threefold
went from 10 to 15 ms, and doubling the assumed cost of a group did not prevent that.

Four more cliffs were removed afterwards, and are checked by the rows that their plans read, not timed: a constant
that a filter gives to a path (30 ms before), `OPTIONAL { .. FILTER(?a = ?b) }` on IRIs (92), ORDER BY in a joined
subquery (105), and a comparison with a computed constant such as `xsd:dateTime("..")` (25).

## Overall

Commit da8a6da against these changes and all others of that time, alternately, three runs each:

| Geometric mean, ms | Before | After |
|---|---|---|
| BSBM business intelligence with its own driver, `-w 3 -runs 4 -t 3000` | 42.3, 39.2, 31.3, with 3 timeouts | 21.8, 21.4, 18.7 |
| The 56 queries | 59.0, 56.4, 62.2 | 32.5, 34.1, 34.5 |

Three of the 56 became slower: the rewrite mentioned above, a comparison of two names (77 to 100 ms), and `MAX` of
texts (131 to 158 ms). The last two mostly decode terms, and the lexicon's layout changed in between; the cause
was not isolated. After three warm-up mixes BSBM's smallest queries take 8 ms with either build, against 3 to 4 ms
in a warm process with a lighter client, which limits the gain that its driver shows.

## What did not work

- **Reading a subject's later predicates in its first lookup** (commit 62cbb01). A sparse seek costs about a
  microsecond, and stars repeat it per predicate, so up to 2x was expected. Switched, latency improved by 1 to 4%,
  which is within the noise, and BSBM Explore took 13.3 s of server CPU per 600 mixes instead of 12.7. It was removed.
- **Building small hash tables on one thread** (switched): 8.8 against 8.5 ms in one series and 10.3 against 10.6 in
  the next. Not kept.
- **Helpers that wake each other**, instead of the first thread waking all: 1% (switched). Kept, since the wakeup
  also left the queue's lock.

## First executions

In a warm process a new shape of 3 to 11 patterns took 1.6 ms against 0.85 ms for a known one: 30% parsing and
translation, and 30% planning. The search for intersections was 12% and now has a cheap first test, and the beam
is now proportional to the greedy plan's cost; those two were not measured alone. In a process that has run only
a few hundred queries the same shapes take about 5 ms, and the first query of all 250 to 600 ms. That is class
loading and compilation; see [jvm-options.md](jvm-options.md).

## Still slow

| Query | ms | Virtuoso | Cause |
|---|---|---|---|
| BSBM 4 on the root type | over 4,000 | over 13,000 | Each feature is still paired with each product after eager aggregation |
| Difference of two dateTimes, 300,000 rows | 2,040 | 352 | Evaluated by Jena |
| `NOT EXISTS` correlated only by an equality of expressions | 425 | over 3,500 | A cross product |

Subqueries that repeat a join, as BSBM 5 and 8 do, evaluate it each time. One response is still
sent at about 800 MB/s, so 50 million rows of JSON take 19 to 20 s as before.

## Ontologies in named graphs

One node, 1.5 million generated quads: three hierarchies and gene annotations in four graphs. Rows are from `explain=analyze`; the machine was too busy for times.

| Query | Cause | Change | Before; after |
|---|---|---|---|
| `COUNT(DISTINCT ?p)` of all statements | Only `DISTINCT` and `GROUP BY` asked for an order, so the scan used SPO and found no runs | So does the only argument of aggregates that ignore duplicates | 1,513,311; 70 rows |
| `CONTAINS` with `VALUES ?p` | A lookup has no key range, so the text index was unused | `PredicateExpansion` | 420,079; 11 strings tested |
| `subClassOf*` in `GRAPH ?g` from 170 terms | The planner assumed 1,000 graphs, which makes evaluating the path over the whole store look cheaper | `GraphCounter`. A first version took one sample of all statements, and counted two small graphs beside a large one as one | 296,877; 1,179 estimated rows, of 3,866 |

The third took 22 s on real ontologies. That plan did not appear on the generated graph, so only the estimate is known to be corrected.

Then on real ontologies (`convert_ontologies.py`, 5.4 million quads), in elapsed ms on a busy machine. The third query took 1.5 to 4.5 ms there. The closure of
every class under `GRAPH ?g` (`drugs-any-graph`, 12 s in 0.3.0) had gone with it: 4 ms, and 124 on Fuseki. Paths from the wrong end are in [path-replanning.md](path-replanning.md).

| Change | Query | Before; after |
|---|---|---|
| `isIRI`, `isBlank` and `isLiteral` are key ranges, since an ID's tag is its kind. Not for a constant subject or object, whose lookups would lose their read-ahead | `blank-subjects`; `anonymous-superclasses` | 22; 2.6 and 5.3; 1.9 |
| `?p IN (...)` is expanded like `VALUES`, and both also for comparisons of the object. Two members can be equal, so each branch excludes the earlier ones | `text-in` | 6.9; 8.9, which is noise: here the text index was already used |
| A scan of named graphs that hold half of the store uses the order that its consumer asks for | `predicates` | 5.4 million rows; one per run |
| A UNION on remote data requests the first lookups of 16 later branches as forwarded reads. A thread per branch would also cover variable predicates, but would send a message per branch where one star now serves all | Three branches, 9 nodes | One round |

## Sparqloscope

Its generator produced 103 of its 105 queries for the graph of 20 million triples. It needs `allowed-remote-hosts` for its own `SERVICE`, a `timeout` without a unit, and integer offsets.
The machine was overloaded, so these are CPU times of one node's process (`time_queries.py --pid`). On 96 queries, Virtuoso 7.2.16 took 5.8 times as much in the geometric mean,
in one run. Of the other seven, it failed four, and three only measure large results. Elapsed times were too noisy to compare.

Ten answers differed. Four queries have several right answers. Three count `+` paths, where a separate closure in Python agreed with ours. Virtuoso sums booleans,
which is a type error, and leaves `SUM(?o + ?o)` and a `MIN` of strings unbound.

| Change | Query | CPU ms before | After (three alternating runs) |
|---|---|---|---|
| A join may start at the matches of a selective EXISTS (`SemiJoinPlanner`) | 3.3 million rows tested against one | 31, 52, 54 | 2.6, 3.1, 3.5 |
| A formula is evaluated once per run of equal values (`RunEvaluator`) | `SUM(ABS(?o))` of 1.3 million | 52, 52, 79 | 12, 14, 14 |
| SUM and AVG add a run at once | `SUM(?o)` | 13, 14, 38 | 11, 11, 11 |
| Under a count, a hash join returns equal matches as one weighted row | Star of two many-valued predicates | 88, 158, 209 | 74, 108, 119 |

Four queries still take 3 to 5 times Virtuoso's CPU time. Three build a hash table of 3.3 million types for 1.3 million probes, which an order by subject
would merge (see [pso-order.md](pso-order.md)); the fourth was not analyzed. Distinct subjects and objects still read all 20 million rows.

BSBM's 16 instances (`instantiate_bsbm.py`, 5 million triples) were at worst 1.2 times slower than on Virtuoso where the answers agreed. Virtuoso returned no rows for query 5, and timed out on query 4.
On `ontology-queries.txt`, Fuseki gave our answer to each of the 19 queries that it finished; 3 timed out, and its run was ended before the last 10.

## Before 0.4.0: measured, and not changed

Commit c262dad3 on one node, and Virtuoso with one thread per query, on the same 4 cores. Figures are CPU times of single runs, at load averages of 13 to 140 on 32 cores.

| Measurement | Result |
|---|---|
| Sparqloscope, 100 queries: Virtuoso's first pass over our warm one | 21 times, and at least 2 for each query. This favours us, and is not elapsed time |
| Our first pass over a warm one, with no warm-up and without reading the files first | 6.8 times; the target is 1.5 |
| BSBM 1; BSBM 7 on two small types | 27 against 18 ms; 14 and 4.1 against 6.2 and 1.6 ms, or 5.9 and 1.9 ms in a later, warmer run |

Sparqloscope's answers differed only in the kinds of query listed above. Fuseki gave our answer to 9 of 11 BSBM instances, including one on which Virtuoso returns other rows.
The other two differ in the last digits of an `AVG` of floats.

Of 38 new shapes on 20 million triples, these were the worst. Virtuoso ran only 14 of the 38, and was faster on none.

| Shape | CPU ms | Cause |
|---|---|---|
| Two `COUNT(DISTINCT)` of unconnected patterns | Timeout of 5 s | Probably the cross product: `EagerAggregation` skips groups whose aggregates are all distinct |
| `STR(?a) < STR(?b)` on pairs of authors | 4,800 | 62% is reading terms from the lexicon |
| `isNumeric(?o)` on all statements | 3,800 | `KindTests` does not recognize it, so it is no key range |
| `ORDER BY ?s LIMIT 10`; `STRSTARTS(STR(?s), ..)`, on 3.3 million IRIs | 1,700; 1,600 | Half is reading terms. The first once exceeded 8 s, as the first large query after a start on the overloaded machine |
| `FILTER(?s = :a \|\| ?o = :a)` on all statements | 790 | A scan of 20 million rows for 23. Only a disjunction on one variable becomes lookups |
| `STRSTARTS(STR(?p), ..)` under a count | 590 | The scan returns every row, not one per predicate |

## A difference that was Jena's

One random query on the large graph returned 77 rows against Jena's 36. On a smaller graph with the same query,
Jena's reference engine agreed with ours (11 rows) and its main engine returned 5, only when MINUS followed an
OPTIONAL. The large graph uses the main engine as its oracle, so long series can report this again.
