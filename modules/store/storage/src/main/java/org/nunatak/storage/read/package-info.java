/** Views and cursors, which merge memtables and segments. */
package org.nunatak.storage.read;
