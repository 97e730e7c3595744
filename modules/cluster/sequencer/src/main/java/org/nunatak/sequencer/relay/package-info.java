/** The relays of a large cluster: their assignment, their copy of the log and their reports. */
package org.nunatak.sequencer.relay;
