package org.nunatak.server.http;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;

/** Asks the kernel whether a socket has unread input, without consuming any. */
final class SocketProbe {
  private static final short POLLIN = 1;

  @SuppressWarnings("restricted")
  private static final MethodHandle POLL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("poll"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private SocketProbe() {}

  /**
   * Returns true only if {@code channel} has no unread byte or, if it listens, no connection to
   * accept. Must be called on its event loop.
   */
  static boolean isDrained(Channel channel) {
    return channel.isOpen()
        && (channel instanceof UnixChannel unixChannel
            ? pollDescriptor(unixChannel.fd().intValue()) == 0
            : isDrained(((AbstractNioChannel.NioUnsafe) channel.unsafe()).ch()));
  }

  private static boolean isDrained(SelectableChannel channel) {
    try (Selector selector = Selector.open()) {
      channel.register(
          selector, channel.validOps() & (SelectionKey.OP_READ | SelectionKey.OP_ACCEPT));
      return selector.selectNow() == 0;
    } catch (IOException _) {
      return false;
    }
  }

  private static int pollDescriptor(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      // struct pollfd { int fd; short events; short revents; }
      MemorySegment request = arena.allocate(JAVA_LONG);
      request.set(JAVA_INT, 0, descriptor);
      request.set(JAVA_SHORT, Integer.BYTES, POLLIN);
      return (int) POLL.invokeExact(request, 1L, 0);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot poll descriptor " + descriptor, failure);
    }
  }
}
