# New bug: One cast to `xsd:language` ends a node

**Found by** an independent tester of limits (a model). A remainder of bugs 52 and 76.

**Symptom.** `xsd:language(?o)` of a 3 MB literal `a-a-...-a` ran for 15 s with `timeout=2`, and then ended a node with `--memory 256m`
(status 3).

**Cause.** Saxon validates this type with its own regex engine, which keeps backtracking state for each subtag. The cast allocated
over 150 bytes per character, and is counted as 6.

**Fix.** `XsdValues.parseLanguage` matches the same pattern with possessive quantifiers. It serves casts from strings, casts from other
types and the value of a stored `xsd:language` literal. The query now takes 0.6 s.

No other nested class of Saxon's `StringConverter` refers to a regex. Casts of the same literal to `normalizedString`, `token`, `Name`,
`NCName`, `NMTOKEN`, `ID`, `IDREF`, `ENTITY` and `anyURI` took about 0.1 s each.

**Cost.** None known. Casts of 17 short terms of various types gave the same results before and after.

**Test.** All four cases of `ExpressionLimitsTest.castToLanguageAllocatesNoStatePerSubtag` failed without the fix.
`castToLanguageValidatesEachSubtag` passes with both validators.
