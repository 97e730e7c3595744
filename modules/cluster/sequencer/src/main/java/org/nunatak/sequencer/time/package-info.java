/** The wall-clock time that the leader records in the log. See journal/commit-times.md. */
package org.nunatak.sequencer.time;
