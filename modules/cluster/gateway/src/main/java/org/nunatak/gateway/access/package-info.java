/** The roles in the log, and the checks of a request's graphs against its grants. */
package org.nunatak.gateway.access;
