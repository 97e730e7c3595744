package org.nunatak.load.client;

import java.io.IOException;
import java.io.InputStream;

/** An input of a load that a node reads from shared storage. */
public interface StoredInput {
  /** Returns its absolute path or URL, which names it in messages. */
  String getName();

  /** Returns the default base of its relative IRIs. */
  String getUrl();

  long getByteCount();

  InputStream openStream();

  /** Throws if it was written since it was listed. */
  void checkUnchanged() throws IOException;
}
