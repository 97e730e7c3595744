# Inference at query time

## Problem

Of 2,182 public life-science queries, 144 spell out a subclass closure. Such a path needs the ontology in the data's graph, repeats
an instance with two matching types, and misses domains, inverses and subproperties. Inference has to use the schema of the query's snapshot
and user, cost commits nothing, and cope with a million classes beside 2,000 commits/s.

## Options

Only the last was built, so the reasons against the others are estimates.

| Option | Verdict |
|---|---|
| Store the inferred statements | Commits pay, and one closure cannot serve users with different graphs |
| Cache the whole class closure on each node | Hundreds of MB for each set of readable graphs and each old snapshot, and seconds for the first query |
| Cache nothing, and write the rules as paths with variable predicates | Every pattern loses its estimate and pays several rounds, even if no axiom affects it. Transitivity has no such form |
| Cache the axioms about properties, and leave the class hierarchy in the indexes | Chosen |

## Design

**Expansion.** `EntailmentTranslator` expands each triple pattern and path step into existing operators. A property and its inverse are two
nodes of one hierarchy, so symmetric, inverse and equivalent properties are only edges, and a range is the domain of an inverse. A pattern
that no axiom affects keeps its plan. Rewriting Jena's algebra would not do: a step `rdf:type` inside a closure must read the
hierarchy from other graphs than the data, which no SPARQL path can say. The graph operand `ALL_GRAPHS` does.

**Classes.** A class with up to 1,024 subclasses is listed when the query is compiled, which saves a round for each level.
A larger one is searched like a path, and so can be [replanned](path-replanning.md) to search upward.

**Stages.** The translation's lookups are recorded in a `SchemaExtract`, which is part of the plan description. Other nodes read no schema.

**Validity.** A node asks the replicas whether the schema statements differ between its cached snapshot and the query's, with the call that
[serializable updates](serializable-updates.md) use. That skips files and blocks by their timestamps. The difference is a net one, so equal
schemas at two snapshots prove nothing about those between them, and the cache holds points, not intervals. A schema version in the log
would save the call, but every commit and load would have to maintain it.

The call first preceded the query. Now a compiled query runs beside it, and its first write waits for the answer. The gain of this change alone
was not separable from the noise: "types of an instance" was 4.7 ms behind the path in one run before, and 1.2, 2.0 and 9.3 ms in three after.

**Forwarding.** A node routes a query by the columns of its expansion for the newest schema that it knows. That is only a hint, because the holder confirms the schema
of the snapshot itself. The holder does not run ahead of the snapshot, since its recorded reads lack the schema. The gain was not measured.

**Graphs.** Axioms come from all readable graphs, because ontologies usually have their own. Taking them from the query's dataset would make
`GRAPH ?g` infer nothing, without any error.

**Updates** are refused. Their schema would have to include their own uncommitted changes, and enter their read set.

## Measurements

`benchmarks/inference.py`: a million classes and two million instances. Both forms run alternately, and the table has medians in ms. The machine
had a load of about 70 on 32 cores, so only neighbouring figures compare. The six nodes have 2 ms added round trips and no read copies.
These runs precede the fixes of the next section.

| Query | Rows | One node: inference | Path | Six nodes, 2,000 commits/s: inference | Path |
|---|---|---|---|---|---|
| Leaf class | 0 | 0.56 | 0.61 | 11.1 | 9.5 |
| Small class | 119 | 0.49 | 0.57 | 10.6 | 29.1 |
| Medium class | 842 | 0.92 | 1.32 | 15.2 | 51.6 |
| Large class | 19,822 | 11.3 | 11.5 | 103 | 111 |
| Root class | 2,000,000 | 456 | 489 | 2,074 | 2,173 |
| One site, medium class | 0 | 0.58 | 1.13 | 12.6 | 48.0 |
| One site, root class | 100 | 4.02 | 3.85 | 53.4 | 59.2 |
| Types of an instance | 15 | 0.35 | 0.35 | 10.6 | 9.4 |
| Types at a site | 2,789 | 1.80 | 1.73 | 28.7 | 27.9 |

The cluster's figures are from the third of three passes. The second was similar. In the first, the restarted nodes were still compiling:
two queries took 3 and 4 times as long as their paths. The commits of that run had a worst p99 of 14.6 s, which was not investigated; an earlier
run on nodes that had just loaded the data had 91 ms.

With GO, ChEBI, the Relation Ontology and the NCBI taxonomy (1.2 million subclass statements) and one instance for each taxon, on one node:

| Class | Rows | Inference | Path |
|---|---|---|---|
| Primates | 803 | 1.5 | 2.3 |
| Mammals | 9,063 | 9.5 | 6.8 |
| Bacteria | 296,490 | 153 | 114 |
| Root | 1,038,021 | 1,295 | 1,301 |

Inference lost on large classes, by up to 1.7 times in the generated queries. Once the store had an `owl:equivalentClass`, a search made
three lookups for each class, and the path, which ignores equivalences, one. Now the compilation asks whether any such edge leads into the class's subtree. If none does, the plan
is that of the path. One node with both data sets, 10.6 million statements, and a load of about 30:

| Query | Inference | Path |
|---|---|---|
| Primates; mammals | 1.07; 6.47 | 1.47; 6.55 |
| Bacteria; root of the taxonomy | 108; 671 | 101; 610 |
| Small, medium, large and root class | 0.44; 0.50; 9.06; 733 | 0.49; 0.68; 8.84; 610 |
| Types of an instance; types at a site; two listed classes | 0.67; 2.21; 2.10 | 0.51; 2.03; 1.26 |

The roots had only 3 to 5 runs each. The generated root's two plans have the same steps, and its difference was not explained. A variable class is really slower, by 0.2 to 0.8 ms: it also joins the 1,536 domains and ranges
that the Relation Ontology implies, whose hash tables each run builds again.

## What failed

The generated hierarchy showed none of these. They appeared with the real ontologies, in a store of 11.6 million statements.

| Query | Cause | Change | Before | After |
|---|---|---|---|---|
| Instances of a class that is the domain of many properties | Each listed predicate was estimated as a frequent one, so a scan of the store won | The planner joins a table of predicates before an otherwise unbound pattern | 269 ms | 13 ms |
| `?d rdfs:subClassOf* ?c` | The step is itself transitive, so the search was quadratic | `StepContext` tells a step that its closure follows chains | Over 4 s | 28 ms |
| `?x a ?c . ?c rdfs:subClassOf* ?d` | Testing that `?c` is a node of the graph searched its subclasses | No test beside a pattern that binds it, and otherwise stored statements first | Over 20 s | 835 ms; 244 ms with the previous change |

Four more came from estimates that were too high by orders of magnitude. The planner then hashed the whole hierarchy as the edges of a search, or listed all nodes. The three causes are not specific to inference:

- A join with `VALUES` assumed that a row matches an eighth of a table of 776 predicates. The table's own rows per key now bound it.
- A step with alternatives added their fanouts, so three equivalences gave every class two more parents, and a search six times that. The fanout is now all edges over the nodes of the largest alternative.
- A path under `OPTIONAL` tested whether its start is a node of the graph, although the pattern before it had matched that node.

The changes were measured only together, as `SELECT *` with a timeout of 6 s:

| Query | Before | After |
|---|---|---|
| `?x :site :s7; a/rdfs:subClassOf* :c0` | Timeout; 290 s earlier | 37 ms for 2,789 rows. Without inference it has 100 rows, in 10 ms |
| `:i7 ?p ?o . ?o ?q ?r` | Timeout | 29 ms |
| `?x :site :s7; a ?c OPTIONAL { ?c rdfs:subClassOf* ?d }` | Timeout, also without inference | 21 ms; 8 ms without |
| `?x :site :s7; a ?c . ?c rdfs:subClassOf :c0` | 935 ms | 25 ms |

A scan of a listed predicate is still estimated as that of a frequent one.

## Checks

- All 36 W3C tests of the RDFS regime pass, with and without stages. Two needed declared classes to be their own subclasses.
- On the supported axioms of the Relation Ontology and 704 random statements, the 10,022 results equal those of Jena's OWL Micro reasoner, apart from its
  `rdfs:Resource` and `owl:Thing` types and 24 statements with a blank predicate.
- `InferenceDifferentialTest` compares random queries on random schemas with Jena's rule engine. It found that an inverse of `rdf:type` gave a
  literal the range of its property.
- A separate fixpoint reasoner agreed on 400 random patterns of a restricted user, at ten named snapshots with different schemas, beside hidden axioms.
