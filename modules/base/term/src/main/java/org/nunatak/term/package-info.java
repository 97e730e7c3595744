/** RDF terms, their binary form and their 64-bit IDs. */
package org.nunatak.term;
