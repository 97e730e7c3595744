/**
 * The tree of memory accounts of a node. {@link org.nunatak.runtime.memory.NodeMemory} is its root
 * and describes it. Code reserves before every allocation whose size depends on input.
 */
package org.nunatak.runtime.memory;
