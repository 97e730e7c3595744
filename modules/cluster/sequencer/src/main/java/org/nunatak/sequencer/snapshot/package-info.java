/** Issues current snapshots, on the leader or on its behalf. */
package org.nunatak.sequencer.snapshot;
