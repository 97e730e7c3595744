package org.nunatak.expression;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicLong;

/** Creates blank node labels that no other call, in any process, returns. Thread-safe. */
public final class BlankNodeLabels {
  private static final String PROCESS_PREFIX = createPrefix();
  private static final AtomicLong COUNTER = new AtomicLong();

  private BlankNodeLabels() {}

  /** Returns a new label of ASCII letters and digits. */
  public static byte[] createLabel() {
    return (PROCESS_PREFIX + Long.toHexString(COUNTER.getAndIncrement()))
        .getBytes(StandardCharsets.UTF_8);
  }

  private static String createPrefix() {
    byte[] nonce = new byte[12];
    new SecureRandom().nextBytes(nonce);
    return "q" + HexFormat.of().formatHex(nonce);
  }
}
