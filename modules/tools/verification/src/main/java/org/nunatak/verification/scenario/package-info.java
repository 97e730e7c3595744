/** Repeatable measurements of balancing and garbage collection on local clusters. */
package org.nunatak.verification.scenario;
