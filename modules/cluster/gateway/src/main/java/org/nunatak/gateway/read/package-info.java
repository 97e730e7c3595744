/** Reads of spans from their replicas, with replica choice, hedging and retries. */
package org.nunatak.gateway.read;
