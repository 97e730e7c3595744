package org.nunatak.log;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.nunatak.rpc.Peer;
import org.nunatak.rpc.RpcMethod;
import org.nunatak.rpc.Transport;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.EventLoop;
import org.nunatak.runtime.StoreException;

/** Sends and receives the messages of one member. */
final class RaftTransport {
  private static final RpcMethod<Message.Envelope, Empty> MESSAGE =
      RpcMethod.ofControl("log.message", Message.Envelope.class, Empty.class);
  private static final RpcMethod<Message.Envelope, Empty> BULK_MESSAGE =
      RpcMethod.ofBulk("log.bulkMessage", Message.Envelope.class, Empty.class);
  private static final RpcMethod<Message.Envelope, Empty> LIVENESS_MESSAGE =
      RpcMethod.ofLiveness("log.keepAlive", Message.Envelope.class, Empty.class);
  private static final CompletableFuture<Empty> NO_RESPONSE =
      CompletableFuture.completedFuture(Empty.INSTANCE);

  /** A slower transfer of a large entry times out. */
  private static final long MIN_BYTES_PER_SECOND = 128 << 10;

  private final Transport transport;
  private final EventLoop loop;
  private final Peer self;
  private final LogStore store;
  private final VersionTable versions;
  private final ForkFilter forkFilter;

  RaftTransport(
      Transport transport,
      EventLoop loop,
      Peer self,
      LogStore store,
      VersionTable versions,
      ForkFilter forkFilter) {
    this.forkFilter = forkFilter;
    this.versions = versions;
    this.transport = transport;
    this.loop = loop;
    this.self = self;
    this.store = store;
  }

  /** Passes received messages to {@code handler} on the loop. */
  void registerHandler(Consumer<Message.Envelope> handler, Consumer<Throwable> failureHandler) {
    for (RpcMethod<Message.Envelope, Empty> method :
        List.of(MESSAGE, BULK_MESSAGE, LIVENESS_MESSAGE)) {
      transport.register(
          method,
          loop,
          envelope -> {
            try {
              handler.accept(forkFilter.filterEnvelope(envelope));
            } catch (RuntimeException failure) {
              // The transport would report it to the sender; it means a violated invariant here.
              failureHandler.accept(failure);
            }
            return NO_RESPONSE;
          });
    }
  }

  void registerWitness(Witness witness) {
    transport.register(
        Witness.METHOD,
        loop,
        request -> CompletableFuture.completedFuture(witness.createReport(request)));
  }

  CompletableFuture<Witness.Report> callWitness(
      Peer receiver, Witness.Request request, Duration timeout) {
    return transport.call(receiver, Witness.METHOD, request, timeout);
  }

  Peer getSelf() {
    return self;
  }

  void send(Peer receiver, Message message) {
    transport.send(receiver, MESSAGE, createEnvelope(receiver, message));
  }

  /** Sends {@code message} past all queued entries. */
  void sendLiveness(Peer receiver, Message message) {
    transport.send(receiver, LIVENESS_MESSAGE, createEnvelope(receiver, message));
  }

  /** Runs {@code callback} on the loop if {@code receiver} refuses a message that has no effect. */
  void probeProcess(Peer receiver, Runnable callback) {
    Message.Envelope envelope = createEnvelope(receiver, new Message.VersionNotice());
    transport
        .call(receiver, LIVENESS_MESSAGE, envelope, Timing.TICK)
        .whenComplete((_, failure) -> {
          if (failure != null
              && StoreException.from(failure).getCode() == StoreException.Code.WRONG_NODE) {
            loop.execute(callback);
          }
        });
  }

  /** Sends {@code message} without delaying latency-sensitive traffic. */
  void sendBulk(Peer receiver, Message message) {
    transport.send(receiver, BULK_MESSAGE, createEnvelope(receiver, message));
  }

  /**
   * Like {@link #sendBulk}, and runs {@code callback} on the loop when that has ended or failed.
   */
  void transferAppend(Peer receiver, Message.Append append, Runnable callback) {
    long byteCount = append.entries().stream().mapToLong(Entry::getSizeInBytes).sum();
    Duration timeout = Duration.ofSeconds(Math.ceilDiv(byteCount, MIN_BYTES_PER_SECOND));
    transport
        .call(receiver, BULK_MESSAGE, createEnvelope(receiver, append), timeout)
        .whenComplete((_, _) -> loop.execute(callback));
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
        message,
        forkFilter.describeHistory(receiver.nodeId(), message));
  }
}
