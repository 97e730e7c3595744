/** Status, running requests, metrics and logs. */
package org.nunatak.server.monitoring;
