package org.nunatak.load.protocol;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.github.luben.zstd.util.Native;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.Supplier;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;

/**
 * Compresses the text that a loader sends. As N-Triples, it would be twice all other traffic of a
 * load (journal/load-costs.md). Closing a stream frees native memory, and leaves its argument open.
 */
public final class PartCompression {
  /** Makes N-Triples nine times smaller. Faster levels save under a tenth of the time. */
  private static final int LEVEL = -1;

  /** Bounds the memory that a sender can make a node allocate to 1 MiB. */
  private static final int MAX_WINDOW_BITS = 20;

  private static final Supplier<Boolean> IS_AVAILABLE =
      Suppliers.memoize(PartCompression::tryLoadLibrary);

  private PartCompression() {}

  /** Returns false on a platform, or with a temporary directory, that excludes the library. */
  public static boolean isAvailable() {
    return IS_AVAILABLE.get();
  }

  private static boolean tryLoadLibrary() {
    try {
      Native.load();
      return true;
    } catch (LinkageError _) {
      return false;
    }
  }

  public static OutputStream compressOutput(OutputStream output) throws IOException {
    return new ZstdOutputStreamNoFinalizer(
        CloseShieldOutputStream.wrap(output), RecyclingBufferPool.INSTANCE, LEVEL);
  }

  public static InputStream decompressInput(InputStream input) throws IOException {
    return new ZstdInputStreamNoFinalizer(
            CloseShieldInputStream.wrap(input), RecyclingBufferPool.INSTANCE)
        .setLongMax(MAX_WINDOW_BITS);
  }
}
