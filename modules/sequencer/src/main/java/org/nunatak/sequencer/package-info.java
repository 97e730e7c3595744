/** Admission, ordering, acknowledgement and delivery of changes. */
package org.nunatak.sequencer;
