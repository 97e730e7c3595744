/**
 * The multi-version statement indexes of one node.
 *
 * <p>This package assembles the subpackages, each of which uses only earlier ones: {@code key},
 * {@code row}, {@code memtable}, {@code segment}, {@code file}, {@code state}, {@code read}, {@code
 * compaction}, {@code staging}.
 */
package org.nunatak.storage;
