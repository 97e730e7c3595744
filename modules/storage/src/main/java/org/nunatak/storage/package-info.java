/** The multi-version statement indexes of one node. */
package org.nunatak.storage;
