/** Maps terms to IDs and back, and mints the IDs of new terms. */
package org.nunatak.gateway.dictionary;
