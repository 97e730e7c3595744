/** What all parts of a gateway share: the cluster state, local data and requests to the leader. */
package org.nunatak.gateway.context;
