# Query execution: pipelines, scoping and join methods

## Problem

One engine has to answer a 6-pattern query in tens of microseconds and a join of whole predicates on
all cores, and must never let an optimization change SPARQL's scoping.

## Pipelines

Steps push column batches of IDs. A nested group runs on the distinct keys of a batch and carries a row
number, which gives OPTIONAL, EXISTS, MINUS, correlated subqueries and paths one mechanism. A variable
that a group must not see is simply not passed, and is compared afterwards, so passing rows into a
group is always legal. Operators find out per batch which variables are bound; static analysis only
affects cost. The first version passed 10,000 random queries against Jena with no engine fault.

Not built: pull-based iterators (each parallel operator needs its own exchange), and a plan per
combination of bound variables (exponential in the number of OPTIONAL variables).

Parallelism is not in the plan. Each thread has its own copy of the operators, and any link between two
may hand a batch to an idle thread. A plan that explodes unexpectedly therefore becomes parallel too.

## Join methods

Roofline: a scan costs 3-5 ns per row and a cold seek 150-1,000 ns (an L2 miss is about 170 ns on the
test machines), so seeks lose once the keys are more than about a tenth of the pattern.

Geometric mean over the 13 analytic shapes of `nunatak bench`, 20 million triples, one node. The first
two rows are from a machine at load 60, where only CPU time is meaningful.

| Version | CPU ms per query |
|---|---|
| Sorted lookups, and chained hash tables for bushy plans only | 480 |
| Switch to a concise hash table during the join | 212 |

The concise table uses the bits in which the keys differ as the position in a bitmap, and the rank of
that bit as the row. IDs of one kind differ in about 20 bits, so there is no hashing and no key
comparison, and a miss touches only the bitmap. Other keys are hashed into the same structure.

The switch depends on seeks actually made. Sampled estimates are biased toward hubs, and a cached plan
that built a table of a million rows for a typical constant would turn 0.2 ms into 15 ms.

Collapsing runs of equal values into weighted rows, on 8 cores: class sizes 33 to 4.5 ms, and with skips
`SELECT DISTINCT ?p` 92 to 3 ms. The second first gained nothing, because DISTINCT did not ask for an
order that starts with its variable.

Wrong guess: that a merge is always nearly free. Counting merged batches as no seeks kept unsorted input
from ever switching, so each batch scanned the whole pattern again. Only sorted input is exempt now.

Raising the assumed cost of a local seek from 50 to 110 scanned rows, which halves the switch point, gave
geometric means of 28.4, 21.9 and 20.7 ms against 25.7, 25.8 and 21.9 ms. That is within the noise, so it
was not kept.

## Spilling

Every table is built on one growable array that moves from the heap to a mapped file at the memory
limit. A partitioned hash join would be kinder to a disk, but it needs operators that hold rows back
until their input ends, which nothing else here does. The price is random page access once a table
exceeds the page cache; that case was not measured.

## Failure: unbounded deferred work

A large scan is split into tasks, each with a copy of its input batch. In a cross product every batch
starts such a scan, so the queue grew until the heap was exhausted. The test with a 200 ms deadline ended
too early to show it on an idle machine. A scan is now split only while threads are idle.
