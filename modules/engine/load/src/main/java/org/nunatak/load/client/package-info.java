/** The loader, which reads files and sends their parts to the nodes. */
package org.nunatak.load.client;
