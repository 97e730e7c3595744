/**
 * The memtables and slices that make up a store at one time, and the transitions between such
 * states.
 */
package org.nunatak.storage.state;
