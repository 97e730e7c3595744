/** The terms of a node's SPO rows, which it keeps on disk and attaches to its replies. */
package org.nunatak.query.rowterms;
