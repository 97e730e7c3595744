# New bug: Arithmetic before 4713 BC gives malformed or shifted dates

**Found by** an independent tester of clients (a model).

**Symptom.** Adding a day to a dateTime of the year -8000 gave `-8000-06-12T//:-0:00`.

**Cause.** Saxon computes with Julian instants, and is wrong where they are negative.

**Fix.** `TimeArithmetic` adds seconds with `java.time` and subtracts by epoch seconds. From the same report: a duration of 2^31 or more
seconds in the form `PTnS` is read, and `xsd:integer` of a double is exact. [Fixed later](new-saxon-values.md): `xsd:string` of some powers of two, `fn:round` near
2^63, and the six digits of `fn:seconds-from-dateTime`.

**Cost.** None.

**Test.** Five new cases of `function-cases.txt` failed without the fix.

**Scenario.** `tester-clients-dates-before-4713-bc` failed on 0.2.0. It passes, with its control.
