# One Turtle file on many cores

## Problem

Many dumps are one large Turtle or TriG file. Jena parses about 0.5 million triples/s on one core, so such a
file loaded at under half the rate of the same data as N-Triples on 8 cores, and more cores could not help.

## Options

| Option | Verdict |
|---|---|
| A byte-level Turtle parser of our own | Perhaps five times faster per core, but still one core, and a second full parser to keep conformant. Not built |
| Cut at any line that ends with a dot, and fall back if a part fails | Needs no scan of strings, but still one for directives, and a failed part has already been sorted. Not built |
| Evaluate directives in the loader and send a prefix map with each part | Needs Jena's IRI resolution in the loader. Not built |
| Follow only IRIs, strings, comments, dots, braces and directives, and repeat the directives as text in each part (chosen) | Each part is a document, so the nodes' parser is unchanged |

The scanner cuts only where it is sure. `:a.base <x>` may be a name or a dot and a directive, so after such text
it cuts no more. A statement that exceeds a part by a megabyte is streamed, and cutting resumes after it.

A seeded property test compares the parts with the whole for 3,000 documents made of awkward tokens, a third of
them damaged; statements and error messages must be equal. The W3C suites also run with a cut at every boundary.

## Measurement

One Turtle file of 10 million generated triples, 3 fresh nodes and the loader on one 8-core virtual machine,
alternating. The second build also has the other load changes of [bulk-load.md](bulk-load.md); as N-Triples in
8 files, not alternated, the first took 11.6-15.3 s and the second 10.7 s.

| Build | Seconds |
|---|---|
| One core per file | 29.4, 29.0, 30.7 |
| Parts | 13.2, 13.1, 13.4 |
