# New bug: Six days divided by 3 are a nanosecond less than two days

**Found by** an independent tester of clients (a model).

**Symptom.** A date plus such a quotient was one day early.

**Cause.** By its results, Saxon multiplies by the reciprocal as a double, and truncates.

**Fix.** `TimeArithmetic` multiplies and divides the seconds as decimals, and rounds half-even to nanoseconds.

**Cost.** None.

**Test.** Three new cases of `function-cases.txt` failed without the fix.

**Scenario.** `tester-clients-duration-division` failed on 0.2.0. It passes, with its control.
