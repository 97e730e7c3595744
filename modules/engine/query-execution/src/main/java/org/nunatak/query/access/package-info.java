/** Reads of statements from the local store, from replicas and from uncommitted changes. */
package org.nunatak.query.access;
