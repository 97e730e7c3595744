/** Loads that the nodes read from shared storage, as jobs. */
package org.nunatak.admin.ingest;
