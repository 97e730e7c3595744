package org.nunatak.runtime;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How the Linux scheduler treats a thread when cores are scarce; the JVM's own priorities have no
 * effect there. Needs no privilege, and does nothing on other systems. Time slices take effect from
 * Linux 6.12 on. See journal/thread-scheduling.md.
 *
 * <p>A new thread inherits the class of its creator, and cannot leave {@link #BACKGROUND}. So a
 * pool of another class to which background threads submit must start its threads in advance.
 */
public enum ThreadClass {
  /** Runs for microseconds at a time. Its short slice lets it preempt the others when it wakes. */
  PROTOCOL(Linux.SCHED_OTHER, 0, 100_000),

  /** Serves short queries and updates. */
  REQUEST(Linux.SCHED_OTHER, 0, 700_000),

  /** Never preempts another thread, and gets about a tenth of a core that it shares with one. */
  BACKGROUND(Linux.SCHED_BATCH, 10, 3_000_000);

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
    Linux.setAttributes(policy, niceValue, sliceNanos);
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

  /** The sched_setattr system call, for which older C libraries have no function. */
  private static final class Linux {
    static final int SCHED_OTHER = 0;
    static final int SCHED_BATCH = 3;

    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadClass.class);
    private static final int ATTRIBUTE_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int NICE_OFFSET = 16;
    private static final int RUNTIME_OFFSET = 24;
    private static final @Nullable Long CALL_NUMBER =
        Map.of("Linux amd64", 314L, "Linux aarch64", 274L)
            .get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    private static final @Nullable MethodHandle SYSCALL =
        CALL_NUMBER == null ? null : linkSyscall();

    static void setAttributes(int policy, int niceValue, long sliceNanos) {
      if (SYSCALL == null || CALL_NUMBER == null) {
        return;
      }
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
        attributes.set(ValueLayout.JAVA_INT, 0, ATTRIBUTE_BYTES);
        attributes.set(ValueLayout.JAVA_INT, POLICY_OFFSET, policy);
        attributes.set(ValueLayout.JAVA_INT, NICE_OFFSET, niceValue);
        attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
        long status =
            (long)
                SYSCALL.invokeExact((long) CALL_NUMBER, /* pid= */ 0L, attributes, /* flags= */ 0L);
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
              ValueLayout.JAVA_LONG),
          Linker.Option.firstVariadicArg(1));
    }
  }
}
