/** Counts and reports the net changes of commits, sealed loads and dry runs. */
package org.nunatak.gateway.change;
