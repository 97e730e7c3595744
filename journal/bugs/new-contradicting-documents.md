# Three contradictions between the documents

**Found by** the author of the list of promises (a model). Twelve others were settled with their bugs. For these three, the documents now agree and the behaviour is unchanged.

| The stronger statement | Why the system does not keep it |
|---|---|
| Every size limit gives 413, and the Graph Store Protocol has no limit | HTTP assigns 414 and 431 to the request line and the headers. A long `INSERT DATA` that needs the full parser cannot be told from a syntax error. Multipart bodies and JSON-LD are held in memory |
| Every request needs a token | A browser must load the page before its user can enter a token, and the probes of existing deployments send none to `/health`. Neither returns stored data |
| A request keeps its snapshot for up to `max-query-age` | The leader cannot tell a pause from a crash, and a new leader knows no snapshot of a silent node. Every crash would stop the collection of old versions for that long, against the requirement that they do not pile up. The request fails, and never gets a partial answer; see [bug 89](89-paused-query-gets-410.md) |
