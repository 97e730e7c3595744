/** Reads of copied columns, and the record of which columns a query needs. */
package org.nunatak.query.column;
