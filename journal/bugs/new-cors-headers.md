# Browsers blocked documented headers from an allowed origin

**Found by** an independent tester of the parsers and HTTP (a model), with Chromium. 0.2.0 has it too.

**Symptom.** A page in `allowed-origins` could not send `Nunatak-End-Marker`, `Nunatak-Request-Id`, or an `Accept` header with a quoted profile or over 128 bytes.

**Cause.** The preflight response listed none of them, and CORS safelists only short, unquoted values of `Accept`.

**Fix.** `HttpDispatcher` allows all three, and `AccessPolicy` exposes the repeated `Nunatak-End-Marker`. The first attempt worked.

**Cost.** 20 bytes more in each response to another origin.

**Tests.** `HttpDispatcherTest.allowsAnAllowedOriginToSendTheDocumentedHeaders` and `exposesTheDocumentedHeadersToAnAllowedOrigin` failed without the fix, as did the scenario.
