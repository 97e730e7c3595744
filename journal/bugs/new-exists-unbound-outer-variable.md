# New bug: `EXISTS` substitutes a variable that the outer row leaves unbound

**Found by** reading the planner, and by an independent tester of clients (a model); 0.2.0 has it too.

**Symptom.** After an `OPTIONAL` that left `?n` unbound, `EXISTS { ?g a :Gene OPTIONAL { ?g :name ?n } ?g :alias ?n }` held for a gene
whose name and alias differ.

**Cause.** The plan treated `?n` as substituted for all rows, so the value of a neighbouring pattern entered the nested group.

**Fix.** `ConditionPlanner` plans the pattern with and without each optional outer variable that one part binds and another must not see.
`BoundStep` routes the rows. A second slot for the outer value would keep one plan, but every nested operator would have to restore it.

**Cost.** The plan doubles with each such variable: 8 took 0.6 s, and 12 got 413 after 0.9 s on a small node. Other queries keep their plans.

**Test.** `DifferentialTest.existsAgreesWithNaiveSubstitution`, half of whose queries have an optional outer variable, and
`FunctionsTest.existsDoesNotSubstituteAnUnboundOuterVariable`.

**Scenario.** `tester-clients-exists-unbound-outer-variable` passes, with its control.
