/** SPARQL parsing, updates and result formats. */
package org.nunatak.sparql;
