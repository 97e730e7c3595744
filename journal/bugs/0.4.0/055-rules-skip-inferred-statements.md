# Rules were not applied to some inferred statements

**Found by.** An independent tester of the planner (a model).

**How it showed.** With axioms about `rdf:type` or `rdfs:subClassOf`, a node matched a premise but not the conclusion of a documented rule.

**Cause.** Domains, ranges, superclasses and transitive chains read only the stored statements of their properties.

**Attempts.** The first version unfolded every derivation at every level, and one superproperty with a domain, a range, an inverse and
transitivity exceeded 256 MiB. Nested levels now omit chains, which add no subject or object, and match the direct types once instead of
twice. The rule engine also differed in four schemas by treating inferred instances of `owl:Class` and `rdf:Property` as reflexive. The
manual promises that only for stated instances, so its rules were corrected.

**Fix.** They also read the derivations of those properties. Inferred types can be the premise of further types, through a superproperty of
`rdf:type` with a domain or range. That recursion is unfolded three times: the range types the classes, then itself, and then gets the
domain.

**Cost.** Only schemas with such axioms get larger patterns. In 21 of 60 random schemas with about five such axioms among 14 properties, a
query exceeded a limit of 256 MiB or of its size and got 413. The answers before each such refusal, and all those of the other 39 schemas,
equalled a rule engine's. That is why `InferenceDifferentialTest` fails with more seeds. It now goes on after a refusal: of 6,000 queries on 200 schemas,
1,206 on 59 schemas got 413, and no answer was wrong. A [closed form](new-recursive-type-axioms.md) has since replaced the unfolding.

**Test.** `InferenceTest.rulesApplyToInferredStatements`, and a third case of `InferenceDifferentialTest` with axioms about the vocabulary.
