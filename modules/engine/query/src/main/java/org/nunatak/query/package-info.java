/** Query planning and distributed execution. */
package org.nunatak.query;
