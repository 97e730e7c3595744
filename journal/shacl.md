# SHACL at commit

## Problem

Serializable updates let a careful client keep an invariant, but nothing made every client keep it. A validation must see the state at its commit's own position, on data that is
spread over nodes 3 ms apart, and may add at most a commit's own 20 ms. A load cannot be evaluated again, and commits never pause for it.

## Who evaluates the constraints

The options were compared by reading code; only the last was built.

| Option | Verdict |
|---|---|
| `jena-shacl` on a graph that reads the cluster | One round trip per lookup |
| Shapes compiled to SPARQL | A query per constraint, and the reports would be our own |
| Our own evaluator on batches of IDs | Fastest, but a second implementation of 28 components |
| `jena-shacl` on a cache that records misses, repeated after each fetch | Chosen. The rounds are the depth of the shapes, and cost one more evaluation each |

A miss returns the commit's own adds, so the types of new values are fetched in the first round. That round also has the superclass lookups of earlier commits.

`jena-shacl` was not available in the version of the other Jena modules, so it is 6.2.0 on 6.4.0. The W3C suite guards that combination. Its faults, none of which that suite's reports show except the last:

| Fault | Found by | Answer |
|---|---|---|
| `sh:closed` in a property shape closes the focus node | The property test, at seed 79 | `ConstraintCorrections` replaces the constraint |
| `sh:property` of a targeted or nested property shape applies to the focus node | Reading | The same |
| Lengths count UTF-16 code units; NaN exceeds all numbers; an IRI is `sh:lessThanOrEquals` itself | An independent test of 18 edge cases | The same |
| `sh:datatype` accepts `" 1"^^xsd:integer` | The same test | The same |
| The test for a class target reads all subclasses | A count of rounds | Reads superclasses instead |
| `sh:pattern` is Java's, with no timeout | Reading | The matcher of `REGEX` |
| Compound paths run property functions; a negative count is accepted | Reading; a test | Refused |
| `sh:uniqueLang` reports a value | The W3C suite | Removed from the report |

## Replacing Jena's evaluator

After 0.4.0, independent tests found ten more faults that came from `jena-shacl`: bugs 38 to 40, 60, 85 and 92 to 96 in [bugs/0.4.0](bugs/0.4.0). They were in its parser, its values, its paths and its report.

| Option | Verdict |
|---|---|
| More corrections | Would have replaced most constraints, and still needed a way to hide parameters from the parser and to bound `ValidationContext` |
| Our own evaluator on IDs | Chosen. `ShapeCompiler` and `Constraints` have the components, and the values are those of the `expression` module |

The repetition after a miss stays. `ShapeEvaluator` keeps one verdict per shape and node, so nested shapes cost their distinct nodes and not their routes. Paths and superclasses keep their frontiers between rounds.
Jena still parses paths and supplies the vocabulary. Its validator remains the reference of `FocusValidatorTest`.

## Which focus nodes

`Dependencies` is an automaton of all paths that the shapes read, which is followed backward from each changed statement. An added type cannot violate `sh:class` outside a negation or a
count, so it starts no walk. Otherwise, repeating the type of a popular node would validate every node that refers to it. `FocusValidatorTest` compares with Jena's full validation on random shapes.

## Which values

A write validated all values of each affected node. Beside 9,200 values that took 875 ms of CPU, and each writer's read set covered the others' adds. Beside a million, the spans of one read exhausted the heap.

| Option | Verdict |
|---|---|
| Always validate only the affected values | Needs no read of the property. But small nodes would no longer have to be repaired as a whole, and `sh:minCount` and `sh:targetSubjectsOf` need a bounded read anyway |
| Read a sample of 64 rows first | Chosen. A complete sample is the former read, in the same round. Otherwise the backward walk, which passes through exactly the affected values, supplies them once it has ended |

A sample is not part of the read set. Only the statements that prove a count or an earlier membership in the target are, so concurrent adds do not invalidate each other. Other reads go out 4,096 patterns at a time.
A changed subclass link starts a walk only if its superclass reaches a class that a shape names. Loads do neither, because a page of theirs lacks the other changes.
`FocusValidatorTest` uses samples of one row, and also requires the result to hold after random changes outside the read set.

Eight clients added members to a collection of a million, on three processes of 2 GB and a busy machine. Three alternating runs after a warm-up:

| | Without shapes | With `sh:class` and `sh:minCount` |
|---|---|---|
| Commits/s | 2,284; 2,461; 2,426 | 2,053; 2,525; 1,833 |
| p50 | 3.2; 3.0; 2.9 ms | 3.5; 3.0; 3.9 ms |

Retracting the superclass of the members' class took 12 ms, and the refusal of one member's retracted type 11 ms.
With an `sh:maxCount` beside `sh:class`, all values are still validated: that insert got 413 after 75 s. Splitting a shape's constraints into separable and joint ones would leave it one scan.

## Races

| Option | Verdict |
|---|---|
| Add the validation's reads to the update's read set | A patch or a load cannot be evaluated again, `INSERT DATA` could end in a 409, and contended reads may be reordered |
| A separate `ShapeCheck`, which must hold at the record's own position | Chosen. When the leader doubts it, the gateway repeats only the validation. The existing reservation ends a series of doubts |

So every state in log order is valid, whatever is reordered. The check names the log position of its rules. The leader compares just that, knows no graphs, and refuses a write without a check; this is what permits prefixes.

The first validation uses the newest snapshot that the node has heard of, which saves a round trip. A violation there is not reported. The record is submitted with a check that cannot hold, the leader
names a position, and the usual conflict checks run first. One mechanism thus covers a stale snapshot, stale rules, an update whose `WHERE` is outdated, and a repeated idempotency key. Its price: a refused write mints its terms.

The leader at first counted every add as a change. Commits that each repeated `:acme a :Org` and read it for `sh:class` thus invalidated one another's checks, and ran one at a time under reservations:
32 clients got 264 commits in 4 s, against 1,981 on an unbound graph. `EffectiveChangeWindow` omits the adds of the 16,384 statements that the leader last saw added and not retracted, which gave 1,519 against 1,796.
It is a second window, because a retraction must still conflict with a repeated add.

A violation with an idempotency key is logged like a conflict. Without that, a retry got 422, and the first attempt committed when its paused node resumed.

## Loads and bindings

A load is validated after it is sealed, against the replicas' sealed rows over a snapshot, since no loader has all of it. Later steps validate only what the commits since then affect, while the steps become shorter.
The last runs under a reservation. A binding uses the same steps, so it is installed atomically on valid data. Installing it first and removing it on a violation would leave a wrong binding after a crash.

## What is bound

A binding copies the shapes into the log. With live shapes, each edit would need a full validation within its commit, and a write grant on that graph would disable them.
Each data graph is validated alone, apart from its reference graphs.

A prefix matches only graphs that exist, as a full validation sees no others. So a violation in such a graph is ignored if the write leaves it empty, and the check then depends on the whole graph.

## Reference graphs

"A mentioned gene is a gene" failed for every statement, because the genes were in another graph.

| Option | Verdict |
|---|---|
| Validate the union of all bound graphs | One graph could satisfy or break another's shapes, and every write would depend on every graph |
| The same with targets from the reference graphs | Each of their nodes would be validated once per data graph |
| Targets from the data graph, values from its union with a few listed graphs | Chosen |

`ReadBatch` forms the union, so the evaluator is unchanged and the read set has each graph's own pattern. A change of a reference graph does not know its data graphs, of which a prefix can match millions.
It is followed backward with a wildcard graph, until a statement of a data graph, or one that selects a target, names one. A sample would need the union's counts, so such bindings validate all values.

A rebased replacement was validated in two parts: its graphs at the base snapshot, and the others at the present. With a link between the two parts that accepts a restored link to a gene that has since been retracted.
Now one state is validated: the replaced graphs at the base snapshot plus the load, and the others at the present. Its changes are the load's rows and the first correction.

A refusal tells a writer that some hidden graph needs, or lacks, a statement, as a foreign key does under row-level security. Refusing all such writers with 403 would make a reference graph unwritable for its own team. Results are omitted instead.

## The rules of an earlier position

An archive round stored only its last roles and bindings. A restore to a commit that followed a revocation in the same round thus had the commit and the revoked grant (`ArchiveTest`).
The leader now indexes the log records that set rules, and a round stores each version. A history in the cluster metadata would outlast the release of the log, but every checkpoint would repeat it.
For a released position the leader returns the oldest retained rules. Later roles leak nothing, because the source applies them to earlier snapshots too; for that reason a backup keeps the current ones.

## Measurements

The shapes are `benchmarks/shapes.trig`, which cover every statement of the commits of `bench`. The nodes had no read copies and 2 ms of added round trip. The machine was
saturated by other work, so the counts are reliable and the times are not.

| Commits, alternating runs | Unbound | Bound |
|---|---|---|
| p50 at 200/s; `benchmarks/shacl.sh`, 4 processes | 17.5, 15.0, 16.2 ms | 26.8, 25.0, 24.7 ms |
| p50 at 1,000/s; 6 nodes in one process, 2 million statements | 24.6, 20.6 ms | 33.3, 27.1 ms |
| p50 at 2,000/s; the same, which got about 5 cores | 24.6, 20.9, 20.9, 25.5 ms | 244, 110, 180, 41 ms |
| CPU per commit in the last two of those | 1.8 ms | 2.5 ms |

On an idle machine of 32 cores, three runs of `benchmarks/shacl.sh` on 394a3613 gave nine pairs at 2,000 commits/s: p50 17.9 to 21.0 ms unbound and 32.5 to 36.9 bound,
which is 1.7 to 1.9 times. The p99 was 32 to 40 against 63 to 76 ms.

Before the JIT compiler had warmed up, the single process fell seconds behind at 1,200/s.
In a profile, Jena's evaluation was about a fifth of the validation's samples; routing, seeks and term lookups were most of the rest.

| Change | Before | After |
|---|---|---|
| Share the commit's own term lookup: `findIds` calls per commit | 0.95 | 0.07. There remain 1.4 reads of statements and 0.4 of terms |
| Catch up by subject instead of by predicate, and go on after one slower step (not measured apart): `bind` beside 2,000 commits/s | 26 s, with a stall of 1.0 s | 11.5 s; 0.16 s |
| The same: a load of 400,000 statements beside 1,500 commits/s | 19.5 s; 2.4 s | 13.8 s; 0.15 s |

A wrong guess: that scanning only the shapes' predicates would make catching up cheap. It validated each node once per changed predicate.

Without commits, `bind` on the 2 million statements took 5 s and 17 CPU seconds, and their load 11 s instead of 7 to 9. One node does all of that validation, which will not do for hundreds of millions
of bound statements. Its pages are independent, so the next step is to send them to the nodes that store them.

Twelve clients raced links against types on five processes for 30 s, while one node was paused and another killed: 3,513 commits and 1,007 violations. All 600 sampled commit snapshots conformed,
no refused write was applied, and no acknowledged one was lost.
