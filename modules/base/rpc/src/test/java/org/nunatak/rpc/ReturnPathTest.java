package org.nunatak.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nunatak.runtime.Empty;

@Timeout(60)
class ReturnPathTest {
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final RpcMethod<String, Empty> NOTIFY =
      RpcMethod.ofControl("notify", String.class, Empty.class);

  @Test
  void aNodeThatCannotBeCalledGetsNoMessagesOnItsOwnConnection() throws Exception {
    try (NettyTransport leader = startTransport(1);
        NettyTransport follower = startTransport(2);
        ServerSocket filter = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Peer filteredLeader = new Peer(1, HOST, filter.getLocalPort());
      BlockingQueue<String> replies = new LinkedBlockingQueue<>();
      leader.register(
          NOTIFY,
          Runnable::run,
          reply -> {
            replies.add(reply);
            return CompletableFuture.completedFuture(Empty.INSTANCE);
          });
      follower.register(
          NOTIFY,
          Runnable::run,
          request -> {
            follower.send(filteredLeader, NOTIFY, request);
            return CompletableFuture.completedFuture(Empty.INSTANCE);
          });
      Peer followerPeer = new Peer(2, HOST, follower.getPort());
      leader.call(followerPeer, NOTIFY, "before", TIMEOUT).join();
      assertThat(replies.take()).isEqualTo("before");

      CompletableFuture<Empty> call = follower.call(filteredLeader, NOTIFY, "call", TIMEOUT);
      filter.accept().close();
      assertThat(call).failsWithin(TIMEOUT);
      leader.call(followerPeer, NOTIFY, "after", TIMEOUT).join();
      leader.call(followerPeer, NOTIFY, "after", TIMEOUT).join();

      assertThat(replies).isEmpty();
    }
  }

  private static NettyTransport startTransport(long nodeId) {
    NettyTransport transport = new NettyTransport(NettyTransport.Options.of(HOST, 0));
    transport.setIdentity(7, nodeId);
    return transport;
  }
}
