# Bug 46: `ORDER BY`, `MIN` and `MAX` ignore the late digits of long numbers

**Found by** an independent tester of queries (a model).

**Symptom.** Numbers that agreed in their first 330 digits tied.

**Cause.** A sort key was a series of doubles, which ended where the remainder underflowed.

**Fix.** A key is the nearest double and, if the number differs from it, the exponent and all digits. Rescaling the remainder, as the note
suggested, would take quadratic time and miss the digits after the 8,192nd, which are only in the text.

**Cost.** None; the key of a short number has 10 bytes instead of 17.

**Test.** `OrderingTest.everyDigitOfANumberCounts` with 400 and 9,000 digits failed without the fix.

**Scenario.** `queries-order-of-long-numbers` failed on 0.2.0. It passes, with its control.
