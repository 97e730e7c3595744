# A long gzip header stopped a node, and a nested gzip outlasted the timeout

**Found by.** An independent tester of clients (a model).

**How it showed.** A request body with `Content-Encoding: gzip` and a file name of 400 MiB ended the node with an `OutOfMemoryError`, also in 0.4.0
and on `/sparql`. Since [LOAD decodes gzip](new-load-response-encoding.md), a twice-compressed document of 420 kB did the same,
and one of 13 MB, with mostly empty deflate blocks, ran for 33 s despite `timeout=3`.

**Cause.** The size limits and the deadline were checked only on decoded bytes. Commons Compress reads the name and the comment of a header into an unbounded buffer.

**Attempts.** The JDK's decoder, which skips the name, was rejected without a trial, because it ignores damage after a member.

**Fix.** `Decompression` refuses gzip that has over 256 KiB of consecutive bytes without content. `DownloadDecoder` checks the deadline whenever it reads the body.

**Cost.** A valid file with many thousands of consecutive empty members is refused, also by `nunatak load`. Every gzip input passes one more buffer; not measured.

**Test.** `DecompressionTest.refusesAVeryLongGzipHeader` and `DownloadDecoderTest`; both failed without the fix.
