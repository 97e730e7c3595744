# LOAD ignored the compression and the charset of a response

**Found by.** An independent tester of clients (a model).

**How it showed.** A response with `Content-Encoding: gzip` was refused with the advice to send that header, and an empty `.nt.gz` succeeded.
RDF/XML whose charset differed from its XML declaration was refused, or stored with wrong characters.

**Cause.** `DocumentLoader` passed the bytes of the body to the parser.

**Fix.** `DownloadDecoder` removes gzip, as a content coding and as a file format, and refuses other compressions, whose input chooses the decoder's memory.
The size limit applies to the decoded document. For an XML media type the charset overrides the declaration, but not a byte order mark (RFC 7303).
Turtle, TriG, N-Triples, N-Quads and JSON-LD are UTF-8 by definition, so their charset is still ignored.

**Attempts.** A charset in `RdfSource` was rejected, because that record is part of a message.

**Cost.** One more pass over the downloaded file. An XML file with a wrong charset from its server is now read in that charset.

**Test.** `RemoteAccessTest.loadDecompressesGzip`, `loadRefusesADocumentThatItCannotDecompress` and `loadUsesTheCharsetOnlyOfAnXmlMediaType`; all failed without the fix.
