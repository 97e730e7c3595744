/** Listening, routing, access control, and the streams of requests and responses. */
package org.nunatak.server.http;
