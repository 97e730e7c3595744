/** Serves each node its part of the log. */
package org.nunatak.sequencer.delivery;
