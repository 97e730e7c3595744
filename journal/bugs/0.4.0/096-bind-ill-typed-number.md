# 96. An ill-typed number in shapes gave 500

**Found by** an independent tester of other testers' leads (a model), on real processes.

**Symptom.** `bind` failed for `"-"^^xsd:integer`, and for an ill-formed literal of Jena's list datatype.

**Cause.** Jena's writer abbreviated the number to a bare `-` in the bound copy, and its default parser checks its composite datatypes.

**Fix.** `ShapeTurtle` abbreviates only Turtle numerals, and parses without checks. `isModified` formats the stored copy again before it compares.

**Cost.** None.

**Test.** `ShapeSyntaxTest.copiesEveryTermUnchanged`.
