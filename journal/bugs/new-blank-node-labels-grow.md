# Blank node labels grew until an export could not be loaded

**Found by** an independent tester (a model), who saw it once.

**How it showed.** With `--memory 256m`, a label 33 bytes below the term limit loaded, and its export was refused for a term 16 bytes above the limit.

**Cause.** Each load puts a scope of 24 characters before every label. RDF/XML and JSON-LD also double it, as hexadecimal digits.

**Fix.** A label longer than 256 is replaced by its SHA-256 hash. That also makes the exports of existing long labels loadable.
Hashing all labels was not chosen, because it would add work for every blank node of a load.

**Cost.** One hash per occurrence of a long label.

**Test.** `RdfParserTest.blankNodeLabelsStayShortAndDistinctOverRepeatedLoads` failed without the fix. On a real node, the export now loads.
