package org.nunatak.log;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.EventLoop;

/** Sends and receives the messages of one member. */
final class RaftTransport {
  private static final RpcMethod<Message.Envelope, Empty> MESSAGE =
      RpcMethod.ofControl("log.message", Message.Envelope.class, Empty.class);
  private static final RpcMethod<Message.Envelope, Empty> BULK_MESSAGE =
      RpcMethod.ofBulk("log.bulkMessage", Message.Envelope.class, Empty.class);
  private static final CompletableFuture<Empty> NO_RESPONSE =
      CompletableFuture.completedFuture(Empty.INSTANCE);

  private final Transport transport;
  private final Peer self;
  private final LogStore store;
  private final VersionTable versions;

  RaftTransport(Transport transport, Peer self, LogStore store, VersionTable versions) {
    this.versions = versions;
    this.transport = transport;
    this.self = self;
    this.store = store;
  }

  /** Passes received messages to {@code handler} on {@code loop}. */
  void registerHandler(
      EventLoop loop, Consumer<Message.Envelope> handler, Consumer<Throwable> failureHandler) {
    for (RpcMethod<Message.Envelope, Empty> method : List.of(MESSAGE, BULK_MESSAGE)) {
      transport.register(
          method,
          loop,
          envelope -> {
            try {
              handler.accept(envelope);
            } catch (RuntimeException failure) {
              // The transport would report it to the sender; it means a violated invariant here.
              failureHandler.accept(failure);
            }
            return NO_RESPONSE;
          });
    }
  }

  Peer getSelf() {
    return self;
  }

  void send(Peer receiver, Message message) {
    transport.send(receiver, MESSAGE, createEnvelope(receiver, message));
  }

  /** Sends {@code message} without delaying latency-sensitive traffic. */
  void sendBulk(Peer receiver, Message message) {
    transport.send(receiver, BULK_MESSAGE, createEnvelope(receiver, message));
  }

  void sendToOthers(Voters voters, Message message) {
    voters.getPeers().stream()
        .filter(peer -> peer.nodeId() != self.nodeId())
        .forEach(peer -> send(peer, message));
  }

  private Message.Envelope createEnvelope(Peer receiver, Message message) {
    return new Message.Envelope(
        self,
        store.getTerm(),
        versions.getAnnouncedVersion(),
        message.carriesVersions() ? versions.selectVersions(receiver.nodeId()) : Map.of(),
        message);
  }
}
