package org.nunatak.protocol;

import org.nunatak.storage.key.Key;

/** A key of a load, which stands for {@code byteCount} bytes from it to the next sample. */
public record KeySample(Keyspace keyspace, Key key, long byteCount) {}
