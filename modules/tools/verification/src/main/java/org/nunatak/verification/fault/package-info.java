/** Server processes, and the faults that are injected into them. */
package org.nunatak.verification.fault;
