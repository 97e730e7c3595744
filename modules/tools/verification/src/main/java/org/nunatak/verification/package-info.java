/** Black-box history checker and fault injector for node processes. */
package org.nunatak.verification;
