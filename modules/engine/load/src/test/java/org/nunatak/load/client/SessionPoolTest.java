package org.nunatak.load.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nunatak.load.protocol.LoadMethods.SessionProgress;

class SessionPoolTest {
  @ParameterizedTest
  @CsvSource({
    "3, 1, 2, 1, true",
    "48, 1, 16, 1, false",
    "48, 48, 0, 1, true",
    "48, 48, 2, 1, true",
    "48, 48, 3, 3, false",
    "48, 48, 3, 48, true",
    "3, 21, 1, 7, false",
    "42, 20, 6, 3, true",
    "42, 20, 7, 3, false"
  })
  void opensSessionsUpToTheLoadersShareOfTheNodes(
      int nodeCount, int loaderCount, int sessionCount, int nodeSessionCount, boolean expected) {
    List<SessionProgress> sessions =
        Collections.nCopies(sessionCount, new SessionProgress(0, 0, false, nodeSessionCount));
    assertThat(
            SessionPool.needsSession(
                sessions, SessionPool.computeNodeShare(nodeCount, loaderCount)))
        .isEqualTo(expected);
  }
}
