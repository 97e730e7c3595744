/** The steps of physical plans. */
package org.nunatak.query.operator;
