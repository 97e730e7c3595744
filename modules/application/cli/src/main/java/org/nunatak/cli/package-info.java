/** The command line. */
package org.nunatak.cli;
