/** The division of a plan into stages that run on many nodes. */
package org.nunatak.query.stage;
