/** Streaming result writers that work on term bytes. */
package org.nunatak.sparql.results;
