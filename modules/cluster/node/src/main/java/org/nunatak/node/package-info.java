/** Assembles the roles of one cluster node. */
package org.nunatak.node;
