/** The logical algebra, and its translation from SPARQL algebra with scoping and rewrites. */
package org.nunatak.query.algebra;
