/** The leader's control of heartbeats, membership, ranges, loads and retention. */
package org.nunatak.sequencer.coordination;
