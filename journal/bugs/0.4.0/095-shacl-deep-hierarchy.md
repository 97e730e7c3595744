# 95. A deep class hierarchy gave 500 in a validation

**Found by** an independent tester of other testers' leads (a model), on real processes.

**Symptom.** One statement below a chain of 12,000 classes ended in `StackOverflowError`, after 20 to 45 s.

**Cause.** `G.listSuperClasses` is recursive, and was repeated for each level that had to be read.

**Fix.** `ClassHierarchy` reads each class once per validation, with a queue, and keeps the subclasses of the classes that the shapes name. A search per class would have been quadratic for a write of the whole chain.

**Cost.** None.

**Test.** `ShaclEvaluationTest.answersWithinItsTimeout`, "a deep hierarchy".
