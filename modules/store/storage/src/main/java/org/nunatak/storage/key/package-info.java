/** Keys, key intervals and the index orders. */
package org.nunatak.storage.key;
