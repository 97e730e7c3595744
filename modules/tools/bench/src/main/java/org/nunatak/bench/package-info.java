/** Data generator and workload driver for any SPARQL endpoint. */
package org.nunatak.bench;
