# A duration with over nine fraction digits had no value

**Found by.** An independent tester who followed up other reports (a model).

**How it showed.** Filters dropped `PT12.345678901234S`, and `MAX` chose it over `PT20S`.

**Cause.** Saxon cuts the fraction of a time, but refuses that of a duration, and a refusal counted as an ill-typed literal.

**Fix.** `XsdValues` cuts the fraction to nine digits first.

**Cost.** None.

**Test.** `PitfallsTest.durationWithALongFractionHasAValue`.
