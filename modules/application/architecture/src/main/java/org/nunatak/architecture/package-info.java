/** Tests of the module dependencies. */
package org.nunatak.architecture;
