# Two wrong answers that the fixes of `EXISTS` caused

Found by an independent tester of those fixes (a model), with about 21,000 random queries against its own evaluator.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An outer variable that both operands of a `MINUS` bind was not substituted into an `OPTIONAL` of the right one, although other outer variables were | The [earlier fix](new-minus-in-exists.md) left the shared variables out of the sensitive slots | The right operand's own sensitive slots count too | `FunctionsTest.existsSubstitutesAVariableOfBothOperandsOfMinusIntoAnOptional` |
| In `EXISTS { SERVICE ... }`, a variable that a subquery does not project became shared by a `MINUS` | `ServiceSubstitution` joined the enclosing group with every outer name that the subquery mentions | It reads the subquery's projection | A case of `RemoteAccessTest.serviceHasTheMeaningOfItsPattern` |

Both tests failed without the fixes, and the tester's scenarios pass. No further tester has tried these two fixes.
