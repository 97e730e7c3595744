# New bug: Wrong values from Saxon at the bounds of numbers and durations

**Found by** an independent tester of clients, and the authors of the fixes (models).

| Symptom | Cause | Fix |
|---|---|---|
| `xsd:string(5.960464477539063e-08)` named another double | Saxon's digits for some powers of two | The JDK's digits, in XPath's layout |
| `fn:round(9223372036854775807, -1)` was negative | Overflow of 64 bits | Integers are rounded as decimals |
| `fn:seconds-from-time` of 59.9999999 s was 60, and accessors failed for years beyond 32 bits | Saxon's accessors | Those of SPARQL, with a type check |
| `P2147483647DT48H` was cast to a negative duration, and `PT3000000000H` had no value | Saxon checks each field for 32 bits, not their sum | Whole days move into the day field first |

A duration of 2^31 days or more has no value, however it is written. `fn:dateTime` and `fn:adjust-*` still give an expression error for a
year beyond 32 bits, like arithmetic.

**Cost.** One more regular expression per parsed duration; not measured.

**Test.** Fourteen new cases of `function-cases.txt` failed without the fix. There is no scenario.
