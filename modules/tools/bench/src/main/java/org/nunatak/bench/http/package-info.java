/** A minimal SPARQL Protocol client. */
package org.nunatak.bench.http;
