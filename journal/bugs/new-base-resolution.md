# New bug: `BASE <file:a>` resolves against the working directory of the node

**Found by** an independent tester of clients (a model).

**Symptom.** With that base, `<x>` named a file in the node's directory, and so differed between nodes. `BASE <file:/a/b>` gave
`file:///a/x`, where a load gives `file:/a/x`. With `BASE <urn:x:y>`, `IRI("#x")` was unbound. A base with `|` got 400.

**Cause.** SPARQL resolved through Jena's prologue and `IRI` function, which rewrite `file:` IRIs and check schemes.

**Fix.** The parser keeps the base itself. It and `IRI` call `IriSyntax.resolveReference`, as loads do; that class moved to `term`.
A reference with a colon in its first segment, such as `_:b`, is still an error.

**Cost.** None.

**Test.** Four of the six cases of `FunctionsTest.resolvesRelativeIrisAsLoadsDo` failed without the fix. There is no scenario.
