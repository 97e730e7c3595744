/**
 * SHACL Core validation of commits, loads and stored graphs. It finds the affected focus nodes,
 * evaluates their shapes on term IDs, and batches and records the reads (journal/shacl.md).
 */
package org.nunatak.shacl;
