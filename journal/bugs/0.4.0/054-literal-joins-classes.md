# Inference connected classes and properties through a literal

**Found by.** An independent tester of the planner (a model).

**How it showed.** Two classes that were both `owl:equivalentClass ""` shared their instances, and two such properties their statements.

**Cause.** Searches of the class hierarchy followed inverse edges from a literal, and `PropertyHierarchy` took a literal for a property. The
reflexive `rdfs:subClassOf` also made a literal its own subject.

**Fix.** Every closure with an inverse step excludes literals as the source of an edge. `SchemaReader` reads the hierarchy through the same
translation, because a property path cannot express that test. Property axioms with a literal are ignored.

**Cost.** One test of an ID for each edge of a hierarchy with equivalences.

**Test.** `InferenceTest.aLiteralIsNeverASubject`.
