/** The data directory of a node, and its small text files. */
package org.nunatak.server.files;
