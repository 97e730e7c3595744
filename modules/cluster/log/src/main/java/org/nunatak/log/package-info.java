/** The replicated log that orders all changes. */
package org.nunatak.log;
