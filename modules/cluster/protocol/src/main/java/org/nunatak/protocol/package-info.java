/** Cluster metadata, log records and the messages between node roles. */
package org.nunatak.protocol;
