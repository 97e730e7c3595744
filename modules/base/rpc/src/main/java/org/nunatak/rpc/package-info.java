/** Typed node-to-node messaging. */
package org.nunatak.rpc;
