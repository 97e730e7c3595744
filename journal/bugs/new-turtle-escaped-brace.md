# New bug: Turtle output with a brace in an IRI cannot be loaded

**Found by** the author of the fix of bug 38 (a model), by reading.

**Symptom.** A `PUT` of a Turtle result got 400 if an IRI had a brace, which the writer escapes as `\u007B`.

**Cause.** The parser looked for braces after it had decoded escapes. The W3C suites require an error only for an unescaped one.

**Fix.** Jena's tokenizer warns of an unescaped brace, and that warning is now the error.

**Cost.** None.

**Test.** `RdfParserTest.acceptsBracesInAnIriOnlyAsEscapes` and `FunctionsTest.turtleResultWithBracesInAnIriCanBeLoaded` failed without the
fix. There is no scenario.
