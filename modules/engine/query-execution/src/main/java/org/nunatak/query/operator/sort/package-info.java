/** ORDER BY, top-k, OFFSET and LIMIT. */
package org.nunatak.query.operator.sort;
