package org.nunatak.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.invoke.MethodHandle;

/** Configures the standard input of this process. */
public final class StandardInput {
  private static final int FILE_DESCRIPTOR = 0;

  /** The command of Linux's {@code fcntl} that sets the capacity of a pipe. */
  private static final int F_SETPIPE_SZ = 1031;

  /** The default of {@code /proc/sys/fs/pipe-max-size}. */
  private static final int PIPE_BYTES = 1 << 20;

  private StandardInput() {}

  /**
   * Raises the capacity of a pipe from 64 KiB, so that its writer and this process wake each other
   * less often. Has no effect on other input, or if the system refuses.
   */
  public static void enlargePipe() {
    MethodHandle fcntl =
        NativeFunctions.linkVariadicFunction("fcntl", 2, JAVA_INT, JAVA_INT, JAVA_INT);
    if (fcntl != null && System.getProperty("os.name").equals("Linux")) {
      try {
        int _ = (int) fcntl.invokeExact(FILE_DESCRIPTOR, F_SETPIPE_SZ, PIPE_BYTES);
      } catch (Throwable failure) {
        throw new IllegalStateException("cannot call fcntl", failure);
      }
    }
  }
}
