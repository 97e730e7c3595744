/** SPARQL Update and Graph Store writes, each as one transaction. */
package org.nunatak.sparql.update;
