/**
 * SHACL Core validation of commits, loads and stored graphs. Jena evaluates the constraints; this
 * package finds the affected focus nodes, and batches and records their reads (journal/shacl.md).
 */
package org.nunatak.shacl;
