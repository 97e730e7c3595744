/** What each user holds of a node, and the rules that divide it. See journal/fair-shares.md. */
package org.nunatak.runtime.admission;
