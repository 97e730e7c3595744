# One cut S3 response shortened a restore

**Found by.** An independent tester of assumptions about outside services (a model).

**How it showed.** A listing whose connection closed within the headers made `restore --to latest` succeed with 2 of 8 commits. The same in a `HEAD` request ended the archive.

**Cause.** The HTTP client took the end of the connection for the end of the headers, and the SDK parsed the empty body as a last page.

**Options.** The Apache client, which [bug 102](102-stalled-tls-upload.md) needed, was not relied on for this, because HTTP permits a body that ends with the connection. A size from `HEAD` cannot be trusted, since a cut `Content-Length` is still a number.

**Fix.** `ResponseFramingCheck` repeats a successful `GET` that has neither a length nor chunks. A listing must end with `IsTruncated` false. Sizes come from a `GET` of one byte, whose body proves that the headers are complete. A response that ignores `Range` is cut to the range.

**Cost.** A server that ends bodies only by closing the connection is refused.

**Test.** `S3StoreTest.repeatsAPageThatEndsWithinItsHeaders` and `takesNoIncompleteResponseForContents` failed with the earlier client and without the framing check.
