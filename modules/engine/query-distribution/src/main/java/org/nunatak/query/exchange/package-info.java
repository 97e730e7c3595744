/** The rows that cross from one stage of a distributed query to the next. */
package org.nunatak.query.exchange;
