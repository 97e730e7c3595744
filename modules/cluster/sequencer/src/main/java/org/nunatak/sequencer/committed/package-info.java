/** What every log voter derives from the committed log. */
package org.nunatak.sequencer.committed;
