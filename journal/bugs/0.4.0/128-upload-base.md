# An upload resolved relative IRIs against a base that the manual did not name

**Found by.** An independent tester who followed up leads (a model).

**How it showed.** `<protein>` became `urn:protein` in `POST /data` and in an upload to `urn:ontology`, so a query with the same relative IRI found nothing.

**Cause.** `GraphStoreRoutes` and `UpdateRunner` each took the target graph's IRI as the base, also a generated `urn:uuid:` name.

**Fix.** Only the route chooses the base, and takes no generated name. A first attempt changed only `UpdateRunner`, and the test still failed. A graph that the request names stays the base, because stored data already has those IRIs, and the manual now says so.

**Cost.** Relative IRIs in `POST /data` give other terms than in 0.4.0.

**Test.** `UploadBaseTest`. It replaces the check of the scenario, which expected the default base for a named graph too. For each of its targets, it checks the stored IRI, and that a query with the documented base finds the statement.
