/** The segments of a bulk load, from their arrival to their publication. */
package org.nunatak.storage.staging;
