package org.nunatak.load.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.nunatak.runtime.StoreException;

class RequestFramesTest {
  @Test
  void namesAVersionMismatchAsTheCauseOfAnUndecodableResponse() {
    assertThatThrownBy(() -> RequestFrames.decodeResponse(LoadMethods.LIST_NODES, new byte[] {1}))
        .isInstanceOf(StoreException.class)
        .hasMessageEndingWith("use the load command of the node's version");
  }
}
