/** The HTTP clients that produce a history. */
package org.nunatak.verification.client;
