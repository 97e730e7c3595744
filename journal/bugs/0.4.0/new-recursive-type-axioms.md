# Axioms that lead from `rdf:type` back to it made small queries exceed their limits

**Found by** `InferenceDifferentialTest` with more seeds, after the fix of [bug 55](055-rules-skip-inferred-statements.md). It was never released.

**How it showed.** With a symmetric and transitive property that is equivalent to `rdf:type`, `ASK { ?x a :D }` on a few statements got 413. So did 1,206 of 6,000 queries on 200 random schemas.

**Cause.** The recursion was unfolded three times, and each level multiplied the pattern by the number of derivations.

**Fix.** The recursion has a closed form, which `TypeEntailment` states. Only three things feed types back into types:

- A domain or range of a superproperty needs only the set of instances and the set of classes that have one. Both follow from the types that have no inferred type as a premise, and one search of the hierarchy.
- Symmetry puts a second search of the hierarchy at the instance's end.
- Transitivity is one closure over the rest. It adds no instance and no class, so it does not affect the first point.

**Attempts.** Refusals for a limit of 256 MiB. The harder generator was temporary: it also made `rdf:type` symmetric, or a subproperty or equivalent of `rdfs:subClassOf`.

| Step | Test's generator | Harder generator |
|---|---|---|
| Unfolding | 1,206 of 6,000 | Not run |
| The closed form | 1 of 3,000 | Not run |
| Symmetric links once, not in both directions | Not run | 46 of 1,200 |
| Chains start at the instances instead of a copy of their links; symmetric links give only base instances a domain | 4 of 6,000 | 4 of 1,800 |
| If `rdf:type` is reflexive, one pattern of its nodes serves two rules | Not affected | 1 of 1,800 |

No answer differed from the rule engine's in the runs of the test's generator, or in the last two rows. The harder generator first showed differences, which came from its own added rules.
Smaller start patterns for the closures of superproperties did not remove the one refusal that they were tried on, and were dropped.
A fixpoint at run time was not built: it would compute all types of a graph for every query, also for a selective one.

**What remains.** Each transitive superproperty of `rdf:type` has its own copy of the types, a variable predicate has all of them, and the planner's memory grows with the square of the pattern.
The four refusals are of two schemas, and each query has a variable predicate or a negated property set. That memory is in the request's account. [A later fix](new-large-type-expansion.md) reduced it.

**Cost.** Other schemas keep their patterns: of 4,924 expansions for 30 random ones, 4,912 were identical in two runs of each build. The other 12 have the same size, and the one that was read lists the same predicates in another order, which also varies between runs. With the schema above, 50,000 classes and 50,000 instances, three queries about types took 3 to 7 s in single cold runs on a busy machine; two of them count 100,005 rows.

**Later check.** A tester of clients reported differences with `rdf:type` or its inverse below `rdfs:subClassOf`, and with literals. The fifth case of `InferenceDifferentialTest` generates such statements.
Two of 40 schemas differed, because the test's rules let a literal inherit superclasses as a subject, which the manual excludes. With that corrected, a run that a timeout ended in its 44th schema had no difference
and two refusals. The unfolding was refused on 33 of 40 and gave no wrong answer either, so the tester's lost statements were not reproduced.

**Test.** `InferenceTest.answersIfAxiomsLeadFromTypeBackToIt`, whose first row failed without the fix, and the fourth case of `InferenceDifferentialTest`, which did too.
