# Literals used up the match limit of completion

**Found by.** An independent tester of derived data (a model).

**How it showed.** In a vocabulary of over 4,096 classes, completion missed the only IRI with a word that thousands of labels also had.

**Cause.** Completion searched all kinds of terms, and too many matching strings meant no candidates.

**Fix.** `TextSearch.Scope.IRIS` skips the strings, and the typed literals before they are counted.

**Cost.** Other nodes ignore the scope until cluster version 5 is active.

**Test.** `TextIndexTest.searchForIrisIsNotLimitedByLiterals`.
