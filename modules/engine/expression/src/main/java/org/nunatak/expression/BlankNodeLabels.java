package org.nunatak.expression;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Creates blank node labels that no other call, in any process, returns. They do not reveal the
 * order of the calls. Thread-safe.
 */
public final class BlankNodeLabels {
  private static final AtomicLong COUNTER = new AtomicLong();

  private BlankNodeLabels() {}

  /** Returns a new label of ASCII letters and digits. */
  public static byte[] createLabel() {
    long number = COUNTER.getAndIncrement();
    return ("q"
            + HexFormat.of().toHexDigits(SecretHash.hashLong(number))
            + HexFormat.of().toHexDigits(SecretHash.hashLong(~number)))
        .getBytes(StandardCharsets.UTF_8);
  }
}
