# A dry run committed if the endpoint had a query string

**Found by.** An independent tester of curation tools (a model).

**How it showed.** `update --dry-run --endpoint 'http://HOST/sparql?format=json' 'DROP GRAPH <G>'` dropped the graph and printed "Dry run". With a fragment, `export` saved the web page.

**Cause.** `NodeClient` appended the route and its parameters to the text of the endpoint, so they became part of its last value. No command checked what kind of response it got.

**Fix.** The endpoint is parsed as a URI, and only its scheme, authority and path are kept. A query string is refused: passing it on would give `load` or `revert` parameters that were meant
for a query. HTML is never accepted, JSON responses must say that they are JSON, a dry run needs its counts, and reads need their snapshot header.

**Cost.** An endpoint with parameters is an error.

**Test.** `ResponseCheckTest`.
