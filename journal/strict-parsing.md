# Parsers that drop or rewrite nothing

## Problem

Three reports had one kind of cause: a library that succeeds on input that it has not applied. A damaged
second gzip member was ignored, a second JSON-LD document was ignored, and RDF/XML changed
`urn:miriam:uniprot:P23458` under a `urn:` base. Reading the sources of Jena 6 and Titanium 1.7 for every
`continue`, `return` and warning, and running 23 RDF/XML probes on Jena's SAX and StAX parsers, found more:

| Library | Input | Result |
|---|---|---|
| Jena RDF/XML | Property attributes after `rdf:type="..."` (valid) | Dropped, by a `return` in the loop over attributes |
| | An IRI with the scheme of the base (valid) | Resolved as relative: the non-strict mode of RFC 3986 |
| | `rdf:li` within `rdf:parseType="Resource"` (valid) | Numbered with the counter of the enclosing element |
| | `about=`, `resource=` without a prefix (valid) | Literal properties of new blank nodes |
| | `rdf:about` on a property element; `rdf:datatype` on a node or around one | Ignored |
| Titanium | A key twice in one object; a second document | The first value, and the second document, are dropped |
| | A language tag outside BCP 47, a base direction, a blank predicate, an `@id` like `@name` | Dropped |
| | A relative `@id` with `%2F` | Decoded, since it resolves with `java.net.URI` |
| | A relative `@id` with a space or `\|` | Becomes the base itself, so different nodes merge |
| | `0.30000000000000004` | Rounded to 16 digits, another double |
| | n values of one property | n² time in the node map: 61 to 92 s for 30,000 |
| JDK XML | An undeclared entity, if there is an external DTD | Replaced by nothing |

## Options for RDF/XML

1. Jena's StAX parser: it dropped and ignored the same things in the probes.
2. A SAX filter before Jena's parser: the handler class is package-private and builds its own reader.
3. A global `IRIProvider`: fixes the resolution only, and changes SPARQL parsing as well.
4. Our own grammar on the JDK's SAX parser. Chosen. Each production takes the attributes that it uses, and
   one that is left over is an error, so nothing can be ignored by omission. It also removed six
   process-wide system properties. Jena stays the oracle in `RdfXmlParserTest` where it is right.

## Options for JSON-LD

Context processing and expansion are the hard part, and stay with Titanium. Reading JSON moved to Jackson,
which reads a sequence of documents and gives reasons for syntax errors. The step from the expanded form
to statements is ours: a store removes duplicates anyway, so it needs no node map and is linear.

For relative IRIs, the first idea was to expand without a base and resolve afterwards. That fails as soon as a
context has `@base`. `JsonLdEscapes` instead hides the characters that `java.net.URI` mishandles.

A document with 90,000 values of three properties now takes 1.1 s over HTTP. Two shapes stay quadratic inside
Titanium's expansion: two `@index` and `@id` maps of 40,000 keys each, and 30,000 nodes that each have a context on top of one
with 20,000 terms. Both took over 10 s. Expansion now lets the consumer cancel it every 50 ms, so they ended at their deadline.

The five files of real data give the same 39,043 statements as before, apart from blank node labels. Saving small samples with other line
ends, marks and encodings found no misreading.

## Compression

One class, `Decompression`, serves files and HTTP bodies. Commons Compress with `decompressUntilEof` refuses
anything but a valid stream after a stream, which the JDK's `GZIPInputStream` takes for the end.
