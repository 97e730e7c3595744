/** Decides which commits and terms enter the log. */
package org.nunatak.sequencer.admission;
