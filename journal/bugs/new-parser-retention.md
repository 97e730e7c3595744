# XML literals, XML names and nested IRIs ended a node

**Found by** an independent tester of limits (a model). Each of these uploads ended a node with status 3, in two of two runs.

| Upload | Cause | Fix |
|---|---|---|
| An `rdf:parseType="Literal"` of 60,000 elements with a namespace of 10,000 characters (370 KB, `--memory 1g`), or of 3.7 million `>` (`256m`) | Canonicalization repeats namespaces and escapes text. Only the input and the finished term had a limit | `XmlLiteralWriter` escapes in chunks and checks the term limit before each append: 413 |
| An `rdf:Seq` written as `rdf:_1` to `rdf:_1500000` (`256m`) | Woodstox's symbol table kept every distinct name | `BoundedSymbolTable` is emptied at 1 MiB. The upload is stored |
| 120 nested resources with IRIs of 1 MB, in Turtle or RDF/XML (`256m`) | Each open level kept its terms, and emitted a statement, which reset the limit per statement | The names of all open levels share that limit: 413 |

The tester suggested a symbol table that stops adding names. Eviction was chosen so that names which first occur late in a document
are cached too. Names stay interned, because Woodstox compares them by identity.

In RDF/XML the sum also covers `xmlns`, `xml:lang` and `xml:base`, and whitespace before a nested node is released. Growing literals
and open levels take the `LargeBufferPermit`, so that concurrent uploads do not multiply them; no test covers that or the whitespace.

**Cost.** A document whose open levels hold more than twice the term limit is refused, even if it would fit the heap. The added work
per token and element was not measured.

**Test.** Seven of the nine cases of `ParserMemoryTest` failed without the fixes. The other two check that chunks and eviction change
no result. The tester's three scenarios and their controls pass.
