package org.nunatak.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.nunatak.runtime.NativeFunctions.linkFunction;
import static org.nunatak.runtime.NativeFunctions.linkVariadicFunction;

import com.google.common.base.StandardSystemProperty;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads {@link FileStamp#generation} on Linux. Java's file attributes do not include it. */
final class InodeGenerations {
  private static final int O_RDONLY = 0;
  private static final long FS_IOC_GETVERSION = 0x8008_7601L;

  private static final boolean IS_LINUX = "Linux".equals(StandardSystemProperty.OS_NAME.value());
  private static final @Nullable MethodHandle OPEN =
      linkVariadicFunction("open", 2, ADDRESS, JAVA_INT);
  private static final @Nullable MethodHandle IOCTL =
      linkVariadicFunction("ioctl", 2, JAVA_INT, JAVA_LONG, ADDRESS);
  private static final @Nullable MethodHandle CLOSE = linkFunction("close", JAVA_INT);

  private InodeGenerations() {}

  /** Returns 0 if the generation of {@code path} cannot be read. */
  static long readGeneration(Path path) {
    if (!IS_LINUX || OPEN == null || IOCTL == null || CLOSE == null) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment generation = arena.allocate(JAVA_LONG);
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
      if (descriptor < 0) {
        return 0;
      }
      int status = (int) IOCTL.invokeExact(descriptor, FS_IOC_GETVERSION, generation);
      var _ = (int) CLOSE.invokeExact(descriptor);
      return status == 0 ? generation.get(JAVA_LONG, 0) : 0;
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot read the inode generation of " + path, failure);
    }
  }
}
