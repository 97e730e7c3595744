package org.nunatak.server.http;

import com.google.common.reflect.Reflection;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelHandler;
import io.vertx.core.transport.Transport;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The native transport of Vert.x, or NIO, with a handler on each listening socket. Vert.x has no
 * other hook that runs before the TLS handshake of a connection.
 */
final class AcceptorTransport implements Transport {
  private final Transport delegate;
  private final ChannelHandler acceptorHandler;

  AcceptorTransport(ChannelHandler acceptorHandler) {
    Transport preferred = Objects.requireNonNullElse(Transport.nativeTransport(), NIO);
    this.delegate = preferred.available() ? preferred : NIO;
    this.acceptorHandler = acceptorHandler;
  }

  @Override
  public String name() {
    return delegate.name();
  }

  @Override
  public boolean available() {
    return delegate.available();
  }

  @Override
  public Throwable unavailabilityCause() {
    return delegate.unavailabilityCause();
  }

  @Override
  public io.vertx.core.spi.transport.Transport implementation() {
    return Reflection.newProxy(
        io.vertx.core.spi.transport.Transport.class,
        (_, method, arguments) -> forwardCall(method, arguments));
  }

  /** The bootstrap of a server is the last argument of one {@code configure} method. */
  private @Nullable Object forwardCall(Method method, Object @Nullable [] arguments)
      throws Throwable {
    if (arguments != null && arguments[arguments.length - 1] instanceof ServerBootstrap bootstrap) {
      bootstrap.handler(acceptorHandler);
    }
    try {
      return method.invoke(delegate.implementation(), arguments);
    } catch (InvocationTargetException failure) {
      throw Objects.requireNonNullElse(failure.getCause(), failure);
    }
  }
}
