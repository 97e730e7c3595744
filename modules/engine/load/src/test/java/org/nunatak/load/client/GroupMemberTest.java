package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nunatak.load.protocol.LoadMethods;
import org.nunatak.load.protocol.LoadMethods.GroupState;
import org.nunatak.load.protocol.LoadMethods.Membership;
import org.nunatak.protocol.LoadPolicy;

@Timeout(60)
final class GroupMemberTest {
  @Test
  void aLateResponseDoesNotReviveAClosedMember() throws InterruptedException {
    HeldConnection connection = new HeldConnection();
    GroupMember member =
        new GroupMember(
            List.of(connection), new Membership("night", 1, 2), "", LoadPolicy.DEFAULT, _ -> {});
    CompletableFuture<GroupState> response = connection.responses.take();

    member.close();
    response.complete(new GroupState(2, 0, 0, 0, 0, null, 0, null, null));

    assertThat(connection.responses.poll(500, TimeUnit.MILLISECONDS)).isNull();
  }

  /** Lets the test answer each report. */
  private static final class HeldConnection implements LoadConnection {
    final BlockingQueue<CompletableFuture<GroupState>> responses = new LinkedBlockingQueue<>();

    @Override
    public byte[] sendRequest(String methodName, BodyWriter body, Duration timeout) {
      CompletableFuture<GroupState> response = new CompletableFuture<>();
      responses.add(response);
      return LoadMethods.SYNCHRONIZE.responseCodec().encode(response.join());
    }

    @Override
    public LoadConnection connectTo(String url) {
      return this;
    }

    @Override
    public String getUrl() {
      return "the node";
    }
  }
}
