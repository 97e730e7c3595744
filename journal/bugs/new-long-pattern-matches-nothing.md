# Bug: A very long regular expression silently matched nothing

**Found by** a model, while it wrote a test for bug 55.

**How it showed.** `REGEX(?a, ?a, "i")` on 300,000 letters rejected the row.

**Cause.** The JDK compiles a pattern recursively, and reports a stack overflow as a syntax error. An invalid pattern is an expression error, which a filter treats as false.

**Fix.** That failure ends the query with 413.

**Cost.** None.

**Test.** `ExpressionLimitsTest.aValidPatternThatIsTooLongToCompileFailsTheQuery` failed before the fix. There is no scenario.
