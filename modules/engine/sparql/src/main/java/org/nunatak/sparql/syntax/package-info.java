/** Parsing: a lexer for the fast paths, and Jena for the full grammar. */
package org.nunatak.sparql.syntax;
