package org.nunatak.sparql;

import java.io.InputStream;

/** An RDF document in a request. */
public record RdfDocument(InputStream content, String mediaType) {}
