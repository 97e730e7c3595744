package org.nunatak.load.client;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.nunatak.gateway.Gateway;
import org.nunatak.load.protocol.InternalLoadMethods;
import org.nunatak.protocol.NodeInfo;
import org.nunatak.runtime.StoreException;

/**
 * The connection of a loader that runs in the node of {@code gateway} to the node {@code nodeId}.
 */
record InternalConnection(Gateway gateway, long nodeId, String user) implements LoadConnection {
  private static final int MIN_BULK_BYTES = 64 << 10;

  /** The loss of a session ends its requests. */
  private static final Duration NO_TIMEOUT = Duration.ofDays(365);

  @Override
  public byte[] sendRequest(String methodName, BodyWriter body, Duration timeout) {
    NodeInfo node = gateway.getClusterState().findNode(nodeId);
    try {
      if (node == null) {
        throw new IOException("it is not a member");
      }
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      body.writeBody(bytes);
      return gateway
          .getTransport()
          .call(
              node.peer(),
              bytes.size() < MIN_BULK_BYTES
                  ? InternalLoadMethods.CALL
                  : InternalLoadMethods.BULK_CALL,
              new InternalLoadMethods.Call(methodName, user, bytes.toByteArray()),
              timeout.isZero() ? NO_TIMEOUT : timeout)
          .get();
    } catch (ExecutionException error) {
      StoreException failure = StoreException.from(error);
      throw failure.isTransient() ? createOutage(failure) : failure;
    } catch (IOException failure) {
      throw createOutage(failure);
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw createOutage(failure);
    }
  }

  private static StoreException createOutage(Exception cause) {
    return new StoreException(
        StoreException.Code.UNAVAILABLE,
        Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }

  @Override
  public LoadConnection connectTo(String url) {
    return new InternalConnection(gateway, Long.parseLong(url), user);
  }

  @Override
  public boolean prefersCompression() {
    return nodeId != gateway.getNodeId();
  }

  @Override
  public String getUrl() {
    return "node " + nodeId;
  }
}
