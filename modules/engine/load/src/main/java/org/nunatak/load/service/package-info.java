/** The node side of the load command: sessions and groups of loaders. */
package org.nunatak.load.service;
