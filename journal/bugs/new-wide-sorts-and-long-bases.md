# Wide sorts and long bases ended a node

**Found by** the first independent testers, from reading the code (models). Each of these requests then ended a node with `--memory 256m`.

| Request | Cause | Fix |
|---|---|---|
| `ORDER BY` with `LIMIT 16000` on 400 variables | The buffers of `TopSorter` were in no account, nor were the partitions of `SampleSorter` | They count toward the query's memory |
| A base of 1.7 million path segments, in SPARQL or Turtle | A string per segment | Dot segments are removed in one buffer |
| A base of 50,000 characters and 3,000 calls of `IRI` in an `IN` | The planner computed them before the query had its memory | A limit on computed constants |
| That base and 20,000 relative Turtle prefixes | No limit on the prefixes in force | A limit on their size |
| A base of 500,000 characters and 240 nested `xml:base` | Each level held IRIs of that length | A limit on a document's bases and namespaces |

**Cost.** Such requests get 413. So does a full sort on 400 variables with `--memory 256m`, which used to fit an idle node.

**Test.** `SmallHeapTest.refusesLongBasesAndWideSortsThatExceedTheHeap` timed out without the fix.
