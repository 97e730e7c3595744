/** GROUP BY and aggregates. */
package org.nunatak.query.operator.group;
