package org.nunatak.runtime;

/** How the recent writes and fsyncs of a node compare with those of the slowest healthy disk. */
public enum DiskSpeed {
  NORMAL,
  /** Behind, but not for long enough to be {@link #SLOW}. */
  DELAYED,
  SLOW
}
