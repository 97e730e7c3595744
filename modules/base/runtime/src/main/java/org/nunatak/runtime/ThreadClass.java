package org.nunatak.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How the Linux scheduler treats a thread when cores are scarce; the JVM's own priorities have no
 * effect there. Needs no privilege, and does nothing on other systems. Time slices take effect from
 * Linux 6.12 on. See journal/thread-scheduling.md.
 *
 * <p>Nice values are relative to that with which the process started. A new thread inherits the
 * class of its creator, and cannot lower its nice value. So a pool to which threads of a later
 * class submit must start its threads in advance.
 */
public enum ThreadClass {
  /**
   * Runs for microseconds at a time. Its short slice lets it preempt the others when it wakes, but
   * only while it has used less than its share of the core, so that share is the largest.
   */
  PROTOCOL(Linux.SCHED_OTHER, 0, 100_000),

  /**
   * Reads requests and writes responses. It has the share of a protocol thread and preempts
   * background work, but not a request, so on busy cores it handles several connections per turn.
   */
  HTTP(Linux.SCHED_OTHER, 0, 1_400_000),

  /** Serves short queries and updates. */
  REQUEST(Linux.SCHED_OTHER, 5, 700_000),

  /** Compiles or marks concurrently. It has the share of a request, but does not preempt one. */
  JVM_HELPER(Linux.SCHED_OTHER, 5, 3_000_000),

  /**
   * Moves and encrypts bulk messages. It preempts the background work that waits for them, and no
   * request.
   */
  TRANSFER(Linux.SCHED_OTHER, 10, 2_000_000),

  /**
   * Never preempts another thread, and gets about a tenth of a core that it shares with a request.
   */
  BACKGROUND(selectBackgroundPolicy(), 15, 3_000_000);

  private final int policy;
  private final int niceValue;
  private final long sliceNanos;

  ThreadClass(int policy, int niceValue, long sliceNanos) {
    this.policy = policy;
    this.niceValue = niceValue;
    this.sliceNanos = sliceNanos;
  }

  /** Applies this class to the calling thread or, on a virtual thread, to its carrier. */
  @SuppressWarnings("ThreadPriorityCheck") // The priority is a mark that the transport reads.
  public void applyToCurrentThread() {
    Thread.currentThread()
        .setPriority(this == BACKGROUND ? Thread.MIN_PRIORITY : Thread.NORM_PRIORITY);
    applyToThread(Linux.CURRENT_THREAD_ID);
  }

  public static boolean isCurrentThreadBackground() {
    return Thread.currentThread().getPriority() < Thread.NORM_PRIORITY;
  }

  /** Applies this class to the running threads whose kernel names match {@code namePattern}. */
  public void applyToNativeThreads(Pattern namePattern) {
    Path threadsDirectory = Path.of("/proc/self/task");
    if (!Files.isDirectory(threadsDirectory)) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(threadsDirectory)) {
      for (Path thread : threads) {
        if (namePattern.matcher(readThreadName(thread)).matches()) {
          applyToThread(Long.parseLong(thread.getFileName().toString()));
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns a factory of the threads of {@code builder} in this class. */
  public ThreadFactory createFactory(Thread.Builder.OfPlatform builder) {
    ThreadFactory factory = builder.factory();
    return task ->
        factory.newThread(() -> {
          applyToCurrentThread();
          task.run();
        });
  }

  /** Returns a factory of daemon threads in this class, numbered after {@code namePrefix}. */
  public ThreadFactory createDaemonFactory(String namePrefix) {
    return createFactory(Thread.ofPlatform().name(namePrefix, 0).daemon());
  }

  /**
   * With the idle policy, a core that runs background work counts as free when a request wakes. On
   * saturated cores that leaves a third to two thirds as many slow queries and commits. It is off
   * by default because background work gets up to a third less CPU time, and almost none while
   * requests fill the cores. Turn it on where latency outweighs analytic and load throughput. See
   * journal/thread-scheduling.md.
   */
  private static int selectBackgroundPolicy() {
    return Boolean.getBoolean("nunatak.idleBackground") ? Linux.SCHED_IDLE : Linux.SCHED_BATCH;
  }

  private void applyToThread(long threadId) {
    Linux.setAttributes(threadId, policy, niceValue, sliceNanos);
  }

  private static String readThreadName(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"), StandardCharsets.ISO_8859_1).strip();
    } catch (IOException threadEnded) {
      return "";
    }
  }

  /** The sched_setattr system call, for which older C libraries have no function. */
  private static final class Linux {
    static final int SCHED_OTHER = 0;
    static final int SCHED_BATCH = 3;
    static final int SCHED_IDLE = 5;
    static final long CURRENT_THREAD_ID = 0;

    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadClass.class);
    private static final int ATTRIBUTE_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int NICE_OFFSET = 16;
    private static final int RUNTIME_OFFSET = 24;
    private static final int MAX_NICE_VALUE = 19;

    /** The number of sched_setattr; that of sched_getattr is the next. */
    private static final @Nullable Long CALL_NUMBER =
        Map.of("Linux amd64", 314L, "Linux aarch64", 274L)
            .get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

    private static final @Nullable MethodHandle SYSCALL =
        CALL_NUMBER == null ? null : linkSyscall();

    static void setAttributes(long threadId, int policy, int niceIncrement, long sliceNanos) {
      if (SYSCALL == null || CALL_NUMBER == null) {
        return;
      }
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
        // The launcher's thread, whose ID is that of the process, keeps the initial nice value.
        long status =
            (long)
                SYSCALL.invokeExact(
                    CALL_NUMBER + 1,
                    ProcessHandle.current().pid(),
                    attributes,
                    (long) ATTRIBUTE_BYTES,
                    /* flags= */ 0L);
        int initialNiceValue = status == 0 ? attributes.get(ValueLayout.JAVA_INT, NICE_OFFSET) : 0;
        int niceValue = Math.min(MAX_NICE_VALUE, initialNiceValue + niceIncrement);
        attributes.fill((byte) 0);
        attributes.set(ValueLayout.JAVA_INT, 0, ATTRIBUTE_BYTES);
        attributes.set(ValueLayout.JAVA_INT, POLICY_OFFSET, policy);
        attributes.set(ValueLayout.JAVA_INT, NICE_OFFSET, niceValue);
        attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
        status =
            (long)
                SYSCALL.invokeExact(
                    (long) CALL_NUMBER, threadId, attributes, /* flags= */ 0L, /* unused= */ 0L);
        if (status != 0) {
          LOGGER.debug("sched_setattr refused policy {} with nice value {}", policy, niceValue);
        }
      } catch (Throwable failure) {
        LOGGER.warn("cannot call sched_setattr", failure);
      }
    }

    private static MethodHandle linkSyscall() {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow("syscall"),
          FunctionDescriptor.of(
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_LONG,
              ValueLayout.ADDRESS,
              ValueLayout.JAVA_LONG,
              ValueLayout.JAVA_LONG),
          Linker.Option.firstVariadicArg(1));
    }
  }
}
