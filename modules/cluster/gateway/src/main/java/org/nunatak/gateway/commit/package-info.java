/** Submits transactions, and validates their retractions. */
package org.nunatak.gateway.commit;
