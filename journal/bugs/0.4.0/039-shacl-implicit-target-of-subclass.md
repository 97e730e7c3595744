# 39. A class that is a shape through a subclass of `sh:NodeShape` was not enforced

**Found by** an independent tester of reports (a model), on real processes.

**Symptom.** `bind` answered 204, and violating instances committed. `sh:uniqueLang "true"` and a literal as `sh:node` were ignored likewise.

**Cause.** Jena's parser needs `sh:NodeShape` as a stated type, and drops parameters of an unexpected form.

**Fix.** `ShapeGraph` finds the targets as the standard defines them. `ShapeSyntax` lists each parameter that would have no effect, and `bind` and `validate` refuse it by name.
Writes under an existing binding with such a parameter go on, since refusing them would stop a graph at the upgrade. `sh:uniqueLang "1"^^xsd:boolean` stays accepted and inactive, as the W3C test `uniqueLang-002` requires.

**Cost.** None.

**Test.** `ConstraintsTest.evaluatesAsShaclCoreSpecifies` and `ShapeSyntaxTest`.
