package org.nunatak.gateway.snapshot;

import org.jspecify.annotations.Nullable;
import org.nunatak.replica.LocalRead;

/** A snapshot with the rows of a held load. No other request may see what is read through it. */
public record PreviewSnapshot(Snapshot base, long loadId, LocalRead read) implements Snapshot {
  @Override
  public long getTimestamp() {
    return base.getTimestamp();
  }

  @Override
  public LocalRead getLocalRead() {
    return read;
  }

  @Override
  public @Nullable LocalRead getCopyRead() {
    return null;
  }

  @Override
  public void renewPin() {
    base.renewPin();
  }

  @Override
  public void close() {
    read.close();
    base.close();
  }
}
