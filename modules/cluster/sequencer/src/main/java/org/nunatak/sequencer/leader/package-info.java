/** The state of one leadership: appended records, node reports and pending acknowledgements. */
package org.nunatak.sequencer.leader;
