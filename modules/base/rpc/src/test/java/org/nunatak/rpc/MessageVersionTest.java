package org.nunatak.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nunatak.runtime.Empty;
import org.nunatak.runtime.ProgramVersion;
import org.nunatak.runtime.Since;

final class MessageVersionTest {
  record Request(int id, @Since(value = 5, ignorable = true) int hint) {}

  private static final long CLUSTER_ID = 7;
  private static final RpcMethod<Request, Empty> METHOD =
      RpcMethod.of("test", Request.class, Empty.class);

  private final Dispatcher dispatcher = new Dispatcher(new ProgramVersion("next", 4, 5));

  @BeforeEach
  void setIdentity() {
    dispatcher.setIdentity(CLUSTER_ID, 1);
  }

  @Test
  void encodesForTheVersionThatAPeerHasConfirmed() {
    assertThat(dispatcher.encodeRequest(METHOD, new Request(1, 2)).getByteCount()).isEqualTo(1);

    assertThat(dispatcher.acceptVersion(new RequestHeader(CLUSTER_ID, 2, 1, 0, 5))).isNull();
    assertThat(dispatcher.acceptVersion(new RequestHeader(CLUSTER_ID, 3, 1, 0, 4))).isNull();

    assertThat(dispatcher.encodeRequest(METHOD, new Request(1, 2)).getByteCount()).isEqualTo(2);
    assertThat(dispatcher.createResponseHeader().clusterVersion()).isEqualTo(5);
  }

  @Test
  void adoptsNoVersionOfAnotherClusterOrOfALaterRelease() {
    assertThat(dispatcher.acceptVersion(new RequestHeader(CLUSTER_ID + 1, 2, 0, 0, 5))).isNull();
    assertThat(dispatcher.acceptVersion(new RequestHeader(CLUSTER_ID, 2, 1, 0, 6)))
        .contains("supports cluster versions 4 to 5");

    assertThat(dispatcher.getClusterVersion().getActiveVersion()).isEqualTo(4);
  }
}
