/**
 * Merges the sorted runs of all nodes of a load into its final segments. Each task reads one span
 * of keys from all nodes and stages the result, so that replicas only store files. See
 * journal/load-shuffle.md.
 */
package org.nunatak.load.shuffle;
