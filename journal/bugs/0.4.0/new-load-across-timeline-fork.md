# A replacement stored the term IDs of an abandoned history

**Found by.** An independent tester of the operator's tools (a model). The stale load ID was found by reading the code for the fix.

**How it showed.** The cluster was started from older copies of its directories while `load --replace` ran. The load exited with 0, and 36,539 of 100,000 genes had the note of another gene.
A restricted user's replacement failed with 403 instead, also after a plain restart.

**Cause.** A loader holds term IDs: its graphs and its quads with blank nodes. It kept those of the first parse of each part, although the start had abandoned them and the second parse minted them for other terms.
The ID of the load, a log position, had the same fault: in the new history it can name another load. Only a restricted user's load and quads were bound to the timeline.

| Option | Verdict |
|---|---|
| Keep the result of the latest parse of each part | Misses the target graph, and quads that a session got before the loader noticed the loss of their source |
| A timestamp in each response, which tells a plain restart from a rollback | Exact, but needs a snapshot request for each part. A full stop loses all unstaged parts anyway |
| Start a new attempt | Joined loaders cannot, so they would no longer outlast a plain restart |
| Ask for the timeline's offset, and parse again within the attempt if it has changed | Chosen |

**Fix.** A loader that replaces or is joined asks for the offset before it gets any ID, after each pass over its input, and on the session that is to read the replaced graphs. After a change it discards all sessions and IDs, and reports its input again.
The signature of an unrestricted user's load is now the load's timestamp. A node refuses the load if its timeline gives that position another one, which a plain restart never does.

**Cost.** Three small requests for such a loader. After a full restart it sends all input again, also what it had staged or had already sent to the restarted nodes, so a pipe without a spool fails then.
A joined loader that has finished parsing has reported a snapshot of the old history. If the new one has not reached that position, the load fails, and nothing is loaded. Otherwise the graphs are read and validated there, which is correct.
A node of 0.4.0 checks neither, so the fix holds from the upgrade of the nodes on. It needs no finalization.

**Test.** `TimelineForkTest` and `LoadSignerTest.aRollbackInvalidatesOnlyTheLoadsThatItAbandons`.
The first draft of the former passed without the fix: its filler IRIs were templated and minted nothing, so both histories had the same IDs.
