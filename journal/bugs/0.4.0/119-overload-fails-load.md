# One 503 for lack of memory discarded a load session

**Found by.** An independent tester of the command line (a model).

**How it showed.** Beside uploads of the same user, `load --no-spool -` failed with "a node failed", although none had.

**Cause.** The loader took every failed request for one that may have changed the session.

**Fix.** A refusal before the handler has `Nunatak-Overloaded`, and the loader repeats such a request for up to a minute.

**Cost.** A part that is streamed, such as a large RDF/XML file, cannot be repeated, so its refusal still loses the session.

**Test.** `ResponseCheckTest.aLoaderRepeatsOnlyRequestsThatTheNodeHasNotBegun`.
