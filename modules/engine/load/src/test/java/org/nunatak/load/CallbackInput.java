package org.nunatak.load;

import java.io.InputStream;

/** An empty stream that runs a callback when it is read. */
public final class CallbackInput extends InputStream {
  private final Runnable callback;

  public CallbackInput(Runnable callback) {
    this.callback = callback;
  }

  @Override
  public int read() {
    callback.run();
    return -1;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) {
    return read();
  }
}
