package org.nunatak.runtime;

import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The shares of the process's limit of open files that accepted connections may take. The rest
 * stays for outgoing connections and for the store, which halts without descriptors.
 */
public final class FileDescriptorBudget {
  private static final int PROCESS_LIMIT =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
              && system.getMaxFileDescriptorCount() > 0
          ? Ints.saturatedCast(system.getMaxFileDescriptorCount())
          : Integer.MAX_VALUE;

  /** HTTP connections that are served. */
  public static final int HTTP_CONNECTION_LIMIT = PROCESS_LIMIT / 2;

  /** HTTP connections that stay open only to be told of their refusal. */
  public static final int REFUSED_CONNECTION_LIMIT = PROCESS_LIMIT / 16;

  /** Connections that the internal port has accepted. */
  public static final int INTERNAL_CONNECTION_LIMIT = PROCESS_LIMIT / 4;

  private FileDescriptorBudget() {}
}
