# The web page's formatter changed a literal after an IRI with `|` and `#`

**Found by.** An independent tester of clients (a model).

**How it showed.** Ctrl+Shift+F reindented a long literal after `<http://example.org/gi|4507#gene>`, and the update stored the changed text.

**Cause.** The tokenizer had only the standard IRIs, so `#` began a comment that hid the opening quotes.

**Attempts.** Accepting the extension alone would change the literal in `?a<x:b||?c='>   text'`, which is a standard comparison.

**Fix.** The tokenizer accepts the extension. A text stays as it is if such an IRI has a quote or `#` and could be a comparison,
which it cannot with `//` after its scheme.

**Cost.** A text with an IRI like `<urn:a|b#c>` is neither formatted nor indented.

**Test.** `WebPageTest.formattingRecognizesIrisOutsideTheStandardGrammar`, which failed without the fix.
