# With an axiom about rdf:type, selective inferred queries computed all types

**Found by.** An independent reviewer of the fixes (a model). It was a regression of the fix of bug 55, and was never released.

**How it showed.** On 1.4 million statements, a join with 1,540 rows took 6.9 s if a property with a domain and range was equivalent to
`rdf:type`. A transitive superproperty of `rdf:type` took 4.0 s for 141 rows. The reviewer measured 0.3 s and 0.05 s before that fix.

**Cause.** The pattern of the classes that have an instance had a solution for each instance and superclass. In the links of a chain, the
planner expected each subclass to be the domain of a large property. Both times, computing all types seemed cheaper than lookups.

**Fix.** `TypeEntailment.matchClasses` removes duplicates before it searches the hierarchy. `matchLinks` gives domains and ranges searches of
their own. The queries took 1.2 to 1.7 s and 0.06 s, in single cold runs on a busy machine.

**Cost.** The first query still scans the store to list the classes that have an instance. In 12 random schemas with axioms about the
vocabulary, the same three got 413 for as many queries as before, and all other answers equalled the rule engine's.

**Test.** `InferencePlanTest`; both cases failed without the fix.
