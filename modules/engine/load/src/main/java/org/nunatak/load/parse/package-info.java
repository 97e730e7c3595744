/** Parses RDF documents into batches of terms. */
package org.nunatak.load.parse;
