/** Stages, seals and publishes commits that are too large for the log. */
package org.nunatak.gateway.bulk;
