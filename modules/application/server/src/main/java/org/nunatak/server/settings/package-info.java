/** The options of a node and its configuration file. */
package org.nunatak.server.settings;
