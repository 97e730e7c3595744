/** The routes of the SPARQL Protocol and the Graph Store Protocol. */
package org.nunatak.server.protocol;
