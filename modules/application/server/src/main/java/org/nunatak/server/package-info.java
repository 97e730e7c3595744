/** The HTTP interface of a node. */
package org.nunatak.server;
