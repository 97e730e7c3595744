package org.nunatak.load.protocol;

import java.io.InputStream;
import java.util.zip.CRC32C;
import org.apache.commons.io.input.ObservableInputStream;

/** The length and the CRC-32C of a part, by which a loader checks what a node has parsed. */
public record TextDigest(long byteCount, int checksum) {
  /** Accumulates a digest. */
  public static final class Builder extends ObservableInputStream.Observer {
    private final CRC32C checksum = new CRC32C();
    private long byteCount;

    /** Returns a stream that adds the bytes that are read from {@code input}. */
    public InputStream observeInput(InputStream input) {
      return new ObservableInputStream(input, this);
    }

    @Override
    public void data(byte[] bytes, int offset, int length) {
      checksum.update(bytes, offset, length);
      byteCount += length;
    }

    @Override
    public void data(int value) {
      checksum.update(value);
      byteCount++;
    }

    public TextDigest build() {
      return new TextDigest(byteCount, (int) checksum.getValue());
    }
  }
}
