/** The routes of the query editor and the dashboard. */
package org.nunatak.server.web;
