package org.nunatak.server.http;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.nunatak.runtime.memory.MemoryAccount;

/** Reserves what a reader builds from a request body, in proportion to the bytes that it reads. */
final class AccountedInput extends FilterInputStream {
  private final MemoryAccount account;
  private final int bytesPerInputByte;
  private long unreservedBytes;

  /** {@code maxHeldBytes} is the most that the reader holds, however long the input is. */
  AccountedInput(
      InputStream input, MemoryAccount account, int bytesPerInputByte, long maxHeldBytes) {
    super(input);
    this.account = account;
    this.bytesPerInputByte = bytesPerInputByte;
    this.unreservedBytes = maxHeldBytes;
  }

  @Override
  public int read() throws IOException {
    int value = in.read();
    reserveFor(value < 0 ? 0 : 1);
    return value;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int byteCount = in.read(target, offset, length);
    reserveFor(Math.max(0, byteCount));
    return byteCount;
  }

  private void reserveFor(int inputByteCount) {
    long byteCount = Math.min(unreservedBytes, (long) inputByteCount * bytesPerInputByte);
    account.reserveBytes(byteCount);
    unreservedBytes -= byteCount;
  }
}
