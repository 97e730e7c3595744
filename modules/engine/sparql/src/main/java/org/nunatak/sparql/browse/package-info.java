/**
 * Reads for people who explore the data: completion of IRIs, and the statements of one resource.
 */
package org.nunatak.sparql.browse;
