# One 503 for lack of memory discarded a load session

**Found by.** An independent tester of the command line (a model).

**How it showed.** Beside uploads of the same user, `load --no-spool -` failed with "a node failed", although none had.

**Cause.** The loader took every failed request for one that may have changed the session.

**Fix.** A refusal before the handler has `Nunatak-Overloaded`, and the loader repeats such a request for up to a minute.

That left a part that cannot be cut, such as a large RDF/XML file. It was one streamed request, whose refusal the HTTP client sees only after it has sent the whole body.

| Option | Verdict |
|---|---|
| Read the file again | Sends all of it for each refusal, and a pipe without a copy cannot |
| `Expect: 100-continue` | The listener answers it before the admission, and a request can still be refused in a queue |
| Send the part in requests of 1 MiB, which the node passes to one parser | Chosen. Every request of a loader can now be repeated |

**Cost.** One round trip per MiB of such a part. A node of 0.4.0 lacks these requests, so the new command cannot send it a streamed part of over 1 MiB. Its error names that cause and the remedy; at first it showed the node's 404.

**Test.** `ResponseCheckTest.aLoaderRepeatsOnlyRequestsThatTheNodeHasNotBegun` and `InputFaultTest.keepsItsSessionIfANodeRefusesRequestsOfAStreamedPart`; on real processes, `fixed/test_refused_streamed_part.py`.
