/** SPARQL expressions, aggregates and ordering over batches of term IDs. */
package org.nunatak.expression;
