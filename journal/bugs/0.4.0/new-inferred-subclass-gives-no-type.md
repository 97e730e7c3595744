# A subclass link that follows from an inferred type passed on no instances

**Found by** an independent tester of answers (a model). 0.4.0 has it too.

**How it showed.** With `rdf:type rdfs:subPropertyOf rdfs:subClassOf . :p rdfs:domain :C . :x :p :y . :z a :x`, the pattern `:z a :x . :x rdfs:subClassOf :C` matched, but `:z a :C` did not. An inverse of `rdf:type` below `rdfs:subClassOf` did the same.

**Cause.** Types followed only the stored links of the class hierarchy. The rules of `InferenceDifferentialTest` had the same gap.

**Fix.** Both directions have a closed form, which `TypeEntailment` states. With `rdf:type` below `rdfs:subClassOf`, types are transitive. With its inverse there, the instances of one class are types of each other.
An inferred link applies in the graph whose statements imply it. It is no axiom for other graphs.

**Attempts.** Adding the inferred links to every search of the hierarchy would nest a copy of the types in each search, so it was not built. A temporary generator also put `rdf:type` below `owl:equivalentClass` and made `rdfs:subClassOf` symmetric. It showed:

- With a symmetric `rdf:type`, `:A a 'text'` gave that type to the superclasses of `:A` too. This older bug is fixed.
- Such an `:A` counted as a class with an instance. The first correction lost the classes as starts of chains, which the fifth case of the differential test caught.
- Further differences came from the test's rules, which did not treat a subproperty of `owl:equivalentClass` as a link in other graphs.

The final code had no difference in 2,160 queries on 180 schemas, of which 4 were [refused](new-large-type-expansion.md).

**Cost.** With such axioms, a pattern about types is a closure. It was not timed. Other schemas pay one more lookup of the cached schema when a query is compiled.

**Test.** `InferenceTest.inheritsTypesThroughInferredSubclassLinks` and `aLiteralInheritsNoSuperclassThroughASymmetricType`, which failed without the fix. The differential test has the missing rule.
