/** Admission control and the sharing of cores among queries. */
package org.nunatak.query.schedule;
