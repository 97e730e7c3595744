/** Reads and caches the schema of a snapshot, and compiles queries with inference for it. */
package org.nunatak.sparql.inference;
