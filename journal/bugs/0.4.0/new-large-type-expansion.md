# A few axioms about `rdf:type` make a plan exceed its memory (open in part)

**Found by** an independent tester of answers (a model). It is what remained of [the recursive axioms](new-recursive-type-axioms.md).

**How it showed.** On a node of 800 MiB, `ASK { ?s ?p ?o }` got 413 with `rdf:type rdfs:subPropertyOf owl:equivalentClass . rdfs:subClassOf rdfs:domain :C`. With three axioms, so did `?s rdfs:subClassOf ?o`. 0.4.0 answers both, but omits inferred statements for such schemas.

**Cause.** A reflexive closure had five copies of its links for each direction: one for its edges, and four to list its nodes. The planner's memory grows faster than the pattern.

**Attempts.** All three are kept.

1. A closure lists its nodes as the instances and classes, without copies of the links. The reported queries still got 413, because [the missing rule](new-inferred-subclass-gives-no-type.md) made the links larger.
2. If one domain makes all instances types of each other, the links to and from that class replace all others. This fixed the reported queries.
3. One pattern of the classes serves both their domains and their own types.

Of 96 queries on 24 small schemas, 28 got 413 before the closed form of the recursion, and none does now.

**What remained.** A variable predicate has a copy of the types for `rdf:type`, for its inverse and for each distinct closure above them. With an inverse below `rdfs:subClassOf`, each copy has the links three times.
With a transitive superproperty that has a range, one pattern was then near the limit of such a node, and two exceeded it. At 256 MiB, 4 of 2,160 queries on 180 random schemas were refused, and the three that were read have a variable predicate.
Seed 200003 of `InferenceDifferentialTest` was also refused, for `GRAPH ?g { ?a ?p ?b . ?b ?p ?c }`.

**Fix.** The memory of a plan is its steps times the slots of the query, and each copy had hidden slots of its own. The copies are branches of a union, so they now share those slots.
That needs no operator that shares a subplan, which was first thought necessary. The steps are the same. Schemas without a property above `rdf:type` that is transitive or inverse keep their patterns.

**Cost.** The replanner identifies a path search by its slot, so it treats the searches of the copies as one. Memory still grows with the square of the patterns of a query, and a long enough one gets 413, as `docs/inference.md` says.

**Test.** `InferenceTest.answersIfTypesAreSubclassLinksInBothDirections` and `joinsVariablePredicatesIfSeveralAxiomsLeadBackToType`, seed 200003 and `fixed/test_large_type_expansion.py`. Each failed without its fix.

**Check.** 5,100 queries on 170 further schemas had no wrong answer and no 413. Three were not compared: they exhausted the test's heap. In the one that was traced, the test's buffer for the result did, and the two that were rerun fail alike without the fix.

**Still open.** Another independent tester (a model) had no wrong answer in 6,571 queries, but got 413 at `1000m` for two joined variable predicates on a schema of 16 statements. That is the expected failure `test_joined_type_expansion`.
