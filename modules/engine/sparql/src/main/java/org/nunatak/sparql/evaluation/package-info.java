/** Runs the four query forms on the query engine. */
package org.nunatak.sparql.evaluation;
