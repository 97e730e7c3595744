package org.nunatak.cluster;

import org.nunatak.storage.Key;

/** A key of a load, which stands for {@code byteCount} bytes from it to the next sample. */
public record KeySample(Keyspace keyspace, Key key, long byteCount) {}
