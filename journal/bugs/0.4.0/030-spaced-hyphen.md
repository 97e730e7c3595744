# A hyphen between spaces excluded the next word

**Found by.** An independent tester of public bug reports (a model).

**How it showed.** A search for `Leukemia - acute myeloid` returned only the label without `acute`.

**Cause.** `WordQueryParser` skipped whitespace between a sign and its operand.

**Fix.** A sign before whitespace is punctuation. Related faults went with it: no-break spaces separate words, typographic double quotes
enclose a phrase, `IL-*` no longer finds `illness`, and two signs on one operand or a malformed `lang:` range get 400.

**Cost.** A search that wrote `a - b` to exclude `b` must write `a -b`.

**Test.** New rows of `RankedSearchTest.findsExpectedSubjects` and `refusesMalformedSearch`.
