# New bug: `LOAD ... INTO GRAPH` fills another graph

**Found by** an independent tester of clients (a model).

**Symptom.** From a server that offers Turtle and N-Quads, the update got 204, left its target empty and wrote to the server's own graph name.

**Cause.** The `Accept` header listed N-Quads first, at equal quality, and a statement keeps the graph that it names.

**Fix.** With a target, the formats that can name graphs have `q=0.5`. A document that has only such a format still keeps its graphs, as with `load --graph`,
and `docs/sparql.md` now says so. The tester suggested a refusal, which would break loading a TriG file's default graph into a target.

**Cost.** None.

**Test.** `RemoteAccessTest.loadIntoAGraphPrefersFormatsWithoutGraphs` failed without the fix, as did the tester's scenario.
